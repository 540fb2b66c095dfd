package dev.novara.protocol.runtime;
public final class Y {
  static final boolean ON = Boolean.getBoolean("y"); static long sink = 1, start, step0, sum, n, slices; static final long[] steps = new long[200], times = new long[200];
  static long spin(long s) { long a = s, b = s + 1, c = s + 2, d = s + 3, e = s + 4, f = s + 5, g = s + 6, h = s + 7;
    for (int i = 0; i < 200; i++) { a = (a ^ s) + s; b = (b ^ s) + s; c = (c ^ s) + s; d = (d ^ s) + s; e = (e ^ s) + s; f = (f ^ s) + s; g = (g ^ s) + s; h = (h ^ s) + s; }
    return a ^ b ^ c ^ d ^ e ^ f ^ g ^ h; }
  static { for (int i = 0; i < 100000; i++) sink += spin(i); }
  public static void tick(long now, long step) { if (!ON) return; long t = System.nanoTime(); sink += spin(sink); sum += Math.min(System.nanoTime() - t, 900); n++;
    if (now - start < 8_000_000) return;
    if (step - step0 > 20000 && now - start < 8_400_000 && ++slices > 200) { int k = (int) (sum / n / 20); steps[k] += step - step0; times[k] += now - start; } start = now; step0 = step; sum = n = 0; }
  static { if (ON) Runtime.getRuntime().addShutdownHook(new Thread(() -> { var b = new StringBuilder(); for (int i=0;i<200;i++) if (times[i] > 80e6) b.append(String.format(" %dns:%.2f(%.1fs)", i*20, steps[i]*1e3/times[i], times[i]/1e9)); System.out.println(b); })); }
}

package dev.novara.protocol.runtime;
public final class X {
  public static int w = Integer.getInteger("w", 0); static final int[] WS = java.util.Arrays.stream(System.getProperty("ws", "").split(":")).filter(s -> !s.isEmpty()).mapToInt(Integer::parseInt).toArray();
  public static boolean w(int bit) { return (w & bit) != 0; }
  static final long MIN = Long.getLong("min", 500); static final int N = WS.length;
  static long sliceStart, sliceStep; static int pos, cycles; static final int[] order = java.util.stream.IntStream.range(0, N).toArray(); static final long[] sums = new long[32], times = new long[32], cycle = new long[32], time = new long[32];
  static long sink = 3; public static void delay() { long x = sink; for (int i=0;i<110;i++) x = x * x + 1; sink = x; }
  public static void tick(long now, long step) { if (N == 0 || now - sliceStart < 590_000) return;
    cycle[order[pos]] = step - sliceStep; time[order[pos]] = now - sliceStart; sliceStep = step; sliceStart = now;
    if (++pos == N) { pos = 0; boolean ok = true; for (int i=0;i<N;i++) ok &= cycle[i] > MIN && time[i] > 0 && time[i] < 900_000;
      if (ok && ++cycles > 300) for (int i=0;i<N;i++) { sums[i] += cycle[i]; times[i] += time[i]; }
      for (int i=1;i<N;i++) { int j = java.util.concurrent.ThreadLocalRandom.current().nextInt(i+1), t = order[i]; order[i] = order[j]; order[j] = t; } }
    w = WS[order[pos]]; }
  static { if (N > 0) Runtime.getRuntime().addShutdownHook(new Thread(() -> { if (times[0] == 0) return; var b = new StringBuilder("slices"); double r0 = sums[0] * 1e3 / times[0];
    for (int i=0;i<N;i++) { double r = sums[i] * 1e3 / times[i]; b.append(String.format(" %d=%.3f(%+.1f%%)", WS[i], r, 100 * (r / r0 - 1))); } System.out.println(b); })); }
}

package dev.novara.protocol.runtime;
import static org.agrona.UnsafeApi.*;
public final class Spec {
  public static final int V = Integer.getInteger("v", 0);
  public static boolean on(int bit) { return (V & bit) != 0; }
  public static int w = Integer.getInteger("w", 0); static final int[] WS = java.util.Arrays.stream(System.getProperty("ws", "").split(":")).filter(s -> !s.isEmpty()).mapToInt(Integer::parseInt).toArray();
  public static boolean w(int bit) { return (w & bit) != 0; }
  static long sliceEnd, sliceStep; static int index, printed; static final long[] sums = new long[32], cycle = new long[32];
  public static void tick(long now, long step) { if (WS.length == 0 || now < sliceEnd) return;
    cycle[index] = step - sliceStep; sliceStep = step; sliceEnd = now + 4_000_000; index = (index + 1) % WS.length; w = WS[index];
    if (index == 0) { boolean ok = true; for (int i=0;i<WS.length;i++) ok &= cycle[i] > 12000; if (ok) { for (int i=0;i<WS.length;i++) sums[i] += cycle[i];
      if (++printed % 100 == 0) { var b = new StringBuilder("slices"); for (int i=0;i<WS.length;i++) { b.append(' ').append(WS[i]).append('=').append(sums[i]/4000); sums[i]=0; } System.out.println(b); } } } }
  static final int SQ = Integer.getInteger("sq", 4);
  static final int P = Integer.getInteger("p", 2);
  static final int B = Integer.getInteger("blk", 8);
  static final long ZEROS = java.lang.foreign.Arena.global().allocate(1024, 64).address();
  long random = 88172645463325252L; int sink;
  static int four(long base, long e, long s) { return getInt(base+getInt(e)) + getInt(base+getInt(e+s)) + getInt(base+getInt(e+2*s)) + getInt(base+getInt(e+3*s)); }
  public void fetch4(long base, long first, long end) { fetch(base, first, end, 4); }
  public void fetch8(long base, long first, long end) { fetch(base, first, end, 8); }
  public void fetch32(long base, long first, long end) { fetch(base, first, end, 32); }
  private void fetch(long base, long first, long end, long s) {
    long r = random; random = r * 6364136223846793005L + 1442695040888963407L;
    long k = Long.numberOfLeadingZeros(r & (P > 1 ? r << 20 : -1L) & (P > 2 ? r << 37 : -1L) | 1L << 48);
    double x = (double) (k + 1);
    for (int i = 0; i < SQ; i++) x = Math.sqrt(x);
    long stop = (long) (x * 0.25);
    long step = B * s, last = end - step; stop += first;
    int sum = 0;
    long o = first - (k + 1) * step;
    do {
long e = Math.min(o, last), b = base;
      sum += four(b, e, s) + four(b, e + 4 * s, s);
      if (B == 16) sum += four(b, e + 8 * s, s) + four(b, e + 12 * s, s);
      o += step;
    } while (o != stop);
    sink += sum;
  }
}

package dev.novara.protocol.runtime;
public final class T {
  public static final boolean ON = Boolean.getBoolean("t");
  public static final long[] sum = new long[32], cur = new long[32]; static long last, rounds, steps, listed, staged, skip; 
  public static void start() { if (ON) { last = System.nanoTime(); } }
  public static void mark(int i) { if (ON) { long n = System.nanoTime(); cur[i] += n - last; last = n; } }
  public static void end(int l, int s, int n) { if (ON) { long t = 0; for (int i=0;i<15;i++) t+=cur[i]; boolean ok = t < 22000 && n > 0;
    for (int i=0;i<24;i++) { if (ok) sum[i]+=cur[i]; cur[i]=0; } if (ok) { rounds++; steps+=n; listed+=l; staged+=s; } } }
  public static final boolean C = Boolean.getBoolean("c"); public static final long[] c = new long[12]; public static long lastSweep;
  public static void printC() { if (!C) return; double t = 20*40e6/100; System.out.printf("time%%: planned=%.2f stall=%.2f(n=%d) guardShort=%.2f guardLong=%.2f | req%%: limited=%.2f unreached=%.2f lostRound=%.2f expiredSlot=%.2f%n", c[0]/t, c[1]/t, c[9], c[2]/t, c[3]/t, 100.0*c[4]/c[8], 100.0*c[5]/c[8], 100.0*c[6]/c[8], 100.0*c[7]/c[8]); java.util.Arrays.fill(c,0); }
  public static final boolean L = Boolean.getBoolean("l"); public static final int[] log = new int[L ? 1<<25 : 0]; public static int logEnd;
  public static void log(long t, long age, long window, int cap, int listed, int limited, int staged, int steps, long load, long apply, long end) { if (logEnd + 12 < log.length) { int i = logEnd; log[i]=(int)t; log[i+1]=(int)age; log[i+2]=(int)window; log[i+3]=cap; log[i+4]=listed; log[i+5]=limited; log[i+6]=staged; log[i+7]=steps; log[i+8]=(int)load; log[i+9]=(int)apply; logEnd += 10; } }
  static { if (L) Runtime.getRuntime().addShutdownHook(new Thread(() -> { try (var w = new java.io.PrintWriter("rounds.txt")) { for (int i=Math.max(0,logEnd-6000000);i<logEnd;i++) w.print(log[i] + (i%10==9?"\n":" ")); } catch (Exception e) {} })); }
  public static void drop() { if (ON) { cur[0]=0; cur[1]=0; } }
  public static void print(String[] names) { if (!ON || rounds==0) return; var b = new StringBuilder(String.format("listed=%.1f staged=%.1f steps=%.1f |", listed/(double)rounds, staged/(double)rounds, steps/(double)rounds)); long t=0;
    for (int i=0;i<names.length;i++) { b.append(" "+names[i]+"="+sum[i]/rounds); t+=sum[i]; sum[i]=0; } System.out.println(b+" total="+t/rounds); rounds=steps=listed=staged=0; }
}

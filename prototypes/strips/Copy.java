import java.lang.foreign.*; import java.nio.channels.*; import java.nio.file.*; import java.util.*; import java.util.zip.*;
public class Copy { static long sink;
 static void touch(MemorySegment m, long at, int n, int K) { int part = n / K & -64; int s = 0; for (int o = 0; o < part; o += 64) for (int k = 0; k < K; k++) s += m.get(ValueLayout.JAVA_BYTE, at + o + k * part); sink += s; }
 static void pages(MemorySegment m, long at, int n) { int s = 0; for (int p = 0; p + 32768 <= n; p += 32768) for (int o = 0; o < 4096; o += 64) for (int k = 0; k < 32768; k += 4096) s += m.get(ValueLayout.JAVA_BYTE, at + p + o + k); sink += s; }
 static void inter(MemorySegment m, long at, int n, byte[] b, int K, int C) { int part = n / K / C * C; for (int o = 0; o < part; o += C) for (int k = 0; k < K; k++) MemorySegment.copy(m, ValueLayout.JAVA_BYTE, at + o + k * part, b, o + k * part, C); MemorySegment.copy(m, ValueLayout.JAVA_BYTE, at + K * part, b, K * part, n - K * part); }
 public static void main(String[] a) throws Exception { var ch = FileChannel.open(Path.of("/tmp/blocks/data/plain/temp_0.nc")); MemorySegment m = ch.map(FileChannel.MapMode.READ_ONLY, 0, ch.size(), Arena.global()); var t = java.lang.management.ManagementFactory.getThreadMXBean();
  String[] names = {"copy", "copy+crc", "crc in place", "crc, copy", "touch4", "touch8", "pages", "inter4x256", "inter8x512"};
  for (int n : new int[] {20011, 100003}) { byte[] b = new byte[n]; double[][] ts = new double[names.length][15]; CRC32C crc = new CRC32C();
  for (int r = 0; r < 15; r++) for (int v = 0; v < names.length; v++) { long t0 = t.getCurrentThreadCpuTime();
   for (long at = 0; at + n < m.byteSize(); at += n) { if (v == 2 || v == 3) crc.update(m.asSlice(at, n).asByteBuffer()); if (v == 4) touch(m, at, n, 4); if (v == 5) touch(m, at, n, 8); if (v == 6) pages(m, at, n);
     if (v == 7) inter(m, at, n, b, 4, 256); else if (v == 8) inter(m, at, n, b, 8, 512); else if (v != 2) MemorySegment.copy(m, ValueLayout.JAVA_BYTE, at, b, 0, n); if (v == 1 || v > 3) crc.update(b); }
   ts[v][r] = (t.getCurrentThreadCpuTime() - t0) / (double) m.byteSize(); }
  for (int v = 0; v < names.length; v++) { Arrays.sort(ts[v]); System.out.printf("%d %s %.3f (%.3f)%n", n, names[v], ts[v][7], ts[v][0]); } } } }

package org.trixel.piece.codec.value;
import java.nio.*; import java.nio.file.*; import java.util.*; import java.util.stream.*;
import org.trixel.model.cells.*; import org.trixel.piece.codec.*; import org.trixel.piece.codec.bitmap.*; import org.trixel.piece.rows.*;
public class RowsBench {
  static final int STEPS = Integer.getInteger("steps", 32), WANT = Integer.getInteger("want", -1); static final boolean FEW = Boolean.getBoolean("few");
  static double[] middle(double[] a, double[] b) { double x = a[0] + b[0], y = a[1] + b[1], z = a[2] + b[2], r = Math.sqrt(x * x + y * y + z * z); return new double[] {x / r, y / r, z / r}; }
  static boolean left(double[] a, double[] b, double[] p) { return (a[1] * b[2] - a[2] * b[1]) * p[0] + (a[2] * b[0] - a[0] * b[2]) * p[1] + (a[0] * b[1] - a[1] * b[0]) * p[2] > 0; }
  static int trixel(double row, double column) {
    double lat = Math.toRadians(Math.abs(row - 899.5) / 10), lon = Math.toRadians((column % 900 + .5) / 10);
    double[] p = {Math.cos(lat) * Math.cos(lon), Math.cos(lat) * Math.sin(lon), Math.sin(lat)}, a = {1, 0, 0}, b = {0, 1, 0}, c = {0, 0, 1};
    int id = (int) column / 900;
    for (int level = 0; level < 2; level++) { double[] ab = middle(a, b), bc = middle(b, c), ca = middle(c, a); id *= 4;
      if (left(ab, ca, p)) { b = ab; c = ca; } else if (left(bc, ab, p)) { a = ab; c = bc; id += 1; } else if (left(ca, bc, p)) { a = ca; b = bc; id += 2; } else { a = ab; b = bc; c = ca; id += 3; } }
    return id; }
  static final BlockRows STRIPS = new BlockRows();
  record B(byte[] bytes, CellMask cells) {}
  record In(List<float[]> v, Packing p, CellMask cells) {}
  public static void main(String[] args) throws Exception {
    var t = java.lang.management.ManagementFactory.getThreadMXBean();
    for (String n : args) {
      boolean mask = n.endsWith("mask"), packed = n.equals("real/temp"); int R = mask ? 360 : 900, C = mask ? 720 : 1800, size = mask ? 1 : packed ? 2 : 4, plane = mask ? 721 * 1440 : R * C, W = mask ? 1440 : C;
      byte[] file = Files.readAllBytes(Path.of("/tmp/blocks/data/" + n + "_0.nc")); ByteBuffer in = ByteBuffer.wrap(file, file.length - 32 * plane * size, 32 * plane * size).slice().order(ByteOrder.LITTLE_ENDIAN);
      Packing packing = Packing.NONE; if (packed) { String[] p = Files.readString(Path.of("/tmp/blocks/data/real/temp_0.packing")).split(" "); packing = new Packing(Double.parseDouble(p[0]), Double.parseDouble(p[1])); }
      List<In> ins = new ArrayList<>(); double k = mask ? 2.5 : 1;
      for (int y = 0; y < R; y += 32) for (int x = 0; x < C; x += 64) { Map<Integer, long[]> own = new TreeMap<>();
        for (int r = 0; r < 32 && y + r < R; r++) for (int c = 0; c < 64 && x + c < C; c++) own.computeIfAbsent(trixel((y + r) * k, (x + c) * k), _ -> new long[32])[r] |= 1L << c;
        for (long[] rows : own.values()) for (int t0 = 0; t0 + STEPS <= 32; t0 += STEPS) { CellMask cells = CellMask.of(rows); List<float[]> v = new ArrayList<>();
          for (int s = t0; s < t0 + STEPS; s++) { float[] f = new float[cells.count()]; int i = 0;
            for (int r = 0; r < 32; r++) for (int c = 0; c < 64; c++) if ((rows[r] >>> c & 1) != 0) { int at = mask ? s * plane + (720 - y - r) * W + x + c + 720 : s * plane + (y + r) * W + x + c; f[i++] = mask ? in.get(at) : packed ? in.getShort(2 * at) : in.getFloat(4 * at); }
            v.add(f); }
          ins.add(new In(v, packing, cells)); } }
      double cellsAll = 32 / STEPS * STEPS * 900.0 * 1800, write = 1e9; List<B> blocks = new ArrayList<>(); FrameEncoder e = new FrameEncoder(2048);
      for (int r = 0; r < Integer.getInteger("writes", 1); r++) { blocks.clear(); long t0 = t.getCurrentThreadCpuTime();
        for (In i : ins) blocks.add(new B(Make.block(e, i.v, i.p, i.cells, FEW), i.cells));
        write = Math.min(write, (t.getCurrentThreadCpuTime() - t0) / cellsAll); }
      ins = null; file = null; in = null;
      long bytes = blocks.stream().mapToLong(b -> b.bytes.length).sum();
      Map<String, Integer> forms = new TreeMap<>(); for (B b : blocks) { ByteReader c = ChecksummedBlock.open(b.bytes); if (BlockRows.reads(c)) { var h = StripHeader.read(Slots.of(STEPS), c); forms.merge((h.usesLeft() ? "L" : "A") + h.pace(), b.cells.count(), Integer::sum); } else forms.merge("frames", b.cells.count(), Integer::sum); } forms.replaceAll((_, v) -> (int) (v * 100L * STEPS / cellsAll)); System.out.println(forms);
      FrameRows rows = new FrameRows(); BlockBuffer buffer = new BlockBuffer(); Sheet sheet = new Sheet(64); int[] valid = new int[64], live = new int[4], words = new int[64]; Slots slots = Slots.of(STEPS);
      System.out.printf("%-11s %.2f bits, write %.2f;", n, bytes * 8 / cellsAll, write);
      Runnable rival = Boolean.getBoolean("rival") ? ((java.util.function.Function<String, Runnable>) Class.forName("Rival").getConstructor().newInstance()).apply(n) : () -> {};
      int N = Integer.getInteger("n", 45); double[][] ts = new double[4][N]; long alloc = 0; var mx = (com.sun.management.ThreadMXBean) t;
      for (int r = 0; r < N; r++) for (int mode = 3; mode >= (Boolean.getBoolean("only") ? 2 : 0); mode--) { long a0 = mx.getCurrentThreadAllocatedBytes(), t0 = t.getCurrentThreadCpuTime();
        if (mode == 3) rival.run(); else for (B b : blocks) scan(b, buffer, rows, slots, sheet, valid, live, words, mode, mask);
        ts[mode][r] = (t.getCurrentThreadCpuTime() - t0) / cellsAll; if (mode == 2) alloc = (mx.getCurrentThreadAllocatedBytes() - a0) / blocks.size(); }
      for (int mode = 0; mode < 4; mode++) { double[] x = Arrays.copyOfRange(ts[mode], N / 3, N); Arrays.sort(x); System.out.printf(" %s %.3f (%.3f)", new String[] {"check", "+open", "all", "| proto"}[mode], x[x.length / 2], x[0]); }
      System.out.print(" alloc " + alloc);
      System.out.println();
    }
  }
  static void scan(B b, BlockBuffer buffer, FrameRows rows, Slots slots, Sheet sheet, int[] valid, int[] live, int[] words, int mode, boolean mask) {
    System.arraycopy(b.bytes, 0, buffer.take(b.bytes.length), 0, b.bytes.length);
    ByteReader c = ChecksummedBlock.open(buffer); if (mode == 0) return;
    RowSource s = BlockRows.reads(c) ? STRIPS.open(c, b.cells, slots, slots.visible() & WANT) : rows.open(new FrameReader(c, buffer, STEPS, b.cells, -1), slots, slots.visible() & WANT); if (mode == 1) return;
    s.start(sheet, 0);
    for (int line = 0, lines = slots.lines(), fold = slots.fold(); line < lines; line++) { if (fold == 1 && b.cells.words()[line] == 0) continue;
      s.moveTo(line, valid); if (mask) s.select(1, words); else { live[0] = live[1] = live[2] = live[3] = -1; s.decode(live); } }
  }
}

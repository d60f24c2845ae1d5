package org.trixel.piece.codec.value;
import java.nio.*; import java.nio.file.*; import java.util.*; import java.util.stream.*;
import org.trixel.model.cells.*; import org.trixel.piece.codec.*; import org.trixel.piece.codec.bitmap.*; import org.trixel.piece.rows.*;
/** Sizes of variants of predicted strips. */
public class Model {
  record In(List<float[]> v, Packing p, CellMask cells) {}
  static Map<String, List<In>> all = new LinkedHashMap<>(); static Map<String, Double> ref = new HashMap<>(), cellsOf = new HashMap<>();
  interface F { float at(int t, int y, int x); }
  static void cut(String name, int T, int R, int C, int steps, boolean trixels, Packing p, F f, double zstd) { List<In> ins = new ArrayList<>(); double n = 0;
    for (int y = 0; y < R; y += 32) for (int x = 0; x < C; x += 64) { Map<Integer, long[]> own = new TreeMap<>();
      for (int r = 0; r < 32 && y + r < R; r++) for (int c = 0; c < 64 && x + c < C; c++) own.computeIfAbsent(trixels ? RowsBench.trixel(y + r, x + c) : 0, _ -> new long[32])[r] |= 1L << c;
      for (long[] rows : own.values()) for (int t0 = 0; t0 < T; t0 += steps) { CellMask cells = CellMask.of(rows); List<float[]> v = new ArrayList<>();
        for (int s = t0; s < Math.min(T, t0 + steps); s++) { float[] a = new float[cells.count()]; int i = 0; for (int r = 0; r < 32; r++) for (int c = 0; c < 64; c++) if ((rows[r] >>> c & 1) != 0) a[i++] = f.at(s, y + r, x + c); v.add(a); n += i; }
        ins.add(new In(v, p, cells)); } }
    all.put(name, ins); ref.put(name, zstd > 0 ? zstd : n / 8); cellsOf.put(name, n); }
  static void load() throws Exception {
    for (Path path : Files.list(Path.of("/tmp/blocks/fields")).sorted().toList()) { var in = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
      int T = in.getInt(0), R = in.getInt(4), C = in.getInt(8), fl = in.getInt(12), n = T * R * C;
      cut(path.getFileName().toString().replace(".field", "") + " " + T + "x" + R + "x" + C, T, R, C, Integer.getInteger("steps", 24), false, Packing.NONE, (t, y, x) -> { int i = (t * R + y) * C + x; return in.get(20 + 4 * n + i) != 0 ? Float.NaN : fl != 0 ? in.getFloat(20 + 4 * i) : in.getInt(20 + 4 * i); }, in.getInt(16)); }
    for (String n : List.of("real/temp", "plain/temp")) for (int steps : new int[] {32, 4, 1}) { int size = n.startsWith("real") ? 2 : 4; byte[] file = Files.readAllBytes(Path.of("/tmp/blocks/data/" + n + "_0.nc")); ByteBuffer in = ByteBuffer.wrap(file, file.length - 32 * 1620000 * size, 32 * 1620000 * size).slice().order(ByteOrder.LITTLE_ENDIAN);
      cut("3 " + n + " " + steps, steps, 900, 900, steps, true, Packing.NONE, (t, y, x) -> { int i = t * 1620000 + y * 1800 + x; return size == 2 ? in.getShort(2 * i) : in.getFloat(4 * i); }, 0); } }
  static FrameRows rows = new FrameRows(); static BlockBuffer buffer = new BlockBuffer(); static FrameEncoder e = new FrameEncoder(2048);
  static int[][] codes; static long[][] masks; static int head; static int[] mids;
  static boolean prepare(In in, byte[] block, boolean quantise) { int S = in.v.size(); codes = new int[S][2048]; masks = new long[S][32]; head = 8 + 4; mids = new int[S];
    System.arraycopy(block, 0, buffer.take(block.length), 0, block.length); FrameReader fr = new FrameReader(buffer, S, in.cells); Slots slots = Slots.of(S); RowSource s = rows.open(fr, slots, slots.visible());
    if (s.codings().size() != 1 || s.hasClasses()) return false; Coding c = s.codings().get(0); head += 10; long[] last = new long[32]; ByteWriter w = new ByteWriter(9);
    int all = 0; boolean[] q = new boolean[S]; Integer first = null;
    for (int t = 0; t < S; t++) { float[] v = in.v.get(t), some = new float[2100]; int[] m = new int[2100]; int n = 0; for (float x : v) if (x == x) some[n++] = x;
      q[t] = n > 16 && quantise && c.kind() == Coding.Kind.FLOAT && Quantiser.find(some, n, 1 << 21, m) != null; if (q[t]) head += 26;
      int lo = Integer.MAX_VALUE, hi = Integer.MIN_VALUE;
      for (int p = 0, i = 0, k = 0; p < 2048; p++) if ((in.cells.words()[p >> 6] >>> p & 1) != 0) { float x = v[i++]; if (x == x) { masks[t][p >> 6] |= 1L << p; codes[t][p] = q[t] ? m[k++] : (int) (c.nearestCode(x) >> 32); lo = Math.min(lo, codes[t][p]); hi = Math.max(hi, codes[t][p]); if (!q[t]) { if (first == null) first = codes[t][p]; all |= codes[t][p] ^ first; } } }
      mids[t] = (int) ((long) lo + hi >> 1);
      if (fr.at(t).hasMissing() && !Arrays.equals(last, fr.missing())) { last = fr.missing().clone(); long[] st = new long[33]; BitStreams.extract(last, in.cells.words(), st); BitmapCodec.write(st, in.cells, new long[33], w); head++; } }
    head += w.size(); int shift = Integer.numberOfTrailingZeros(all) % 32; long sum = 0; int k = 0; for (int t = 0; t < S; t++) if (!q[t]) { for (int p = 0; p < 2048; p++) codes[t][p] >>= shift; sum += mids[t] >>= shift; k++; }
    if (!PERSTEP) for (int t = 0; t < S; t++) if (!q[t]) mids[t] = (int) (sum / k); return true; }
  static final boolean SLOPE = Boolean.getBoolean("slope"), PERSTEP = Boolean.getBoolean("perstep"), ANY = Boolean.getBoolean("anywidth"); static final int HOLES = Integer.getInteger("holes", 0); static final double TAG = Double.parseDouble(System.getProperty("tag", "1")), WORTH = Double.parseDouble(System.getProperty("worth", "0.04"));
  static int[] size(boolean left) { int S = codes.length, F = Slots.of(S).fold(); int[][] widths = new int[S][128];
    for (int t = 0; t < S; t++) { int[] above = new int[64], slope = new int[64]; int firstRise = 0, seen = 0; Arrays.fill(above, mids[t]);
      for (int r = 0; r < 32; r++) { int carry = Boolean.getBoolean("carry") && seen > 1 ? firstRise : 0; boolean isFirst = true; if (masks[t][r] != 0) seen++; for (int k = 0; k < 4; k++) { int m = (char) (masks[t][r] >>> 16 * k), any = 0; if (m == 0) continue;
        int f = 16 * k + Integer.numberOfTrailingZeros(m), rise = codes[t][r * 64 + f] - above[f], near = codes[t][r * 64 + f];
        for (int x = 16 * k; x < 16 * k + 16; x++) { if ((m >> (x & 15) & 1) != 0) { near = codes[t][r * 64 + x]; rise = near - above[x]; int err = rise - (left ? SLOPE ? slope[x] : carry : 0); slope[x] = seen > 1 ? rise : 0; if (isFirst) firstRise = rise; isFirst = false; carry = rise; any |= err << 1 ^ err >> 31; above[x] = near; }
          else if (HOLES == 2) above[x] = near; else if (left) above[x] += carry; else if (HOLES == 1) above[x] += rise; }
        int w = 32 - Integer.numberOfLeadingZeros(any); widths[t][r * 4 + k] = ANY ? w : w > 28 ? 32 : w == 27 ? 28 : w; } } }
    int[] out = new int[3]; int gi = 0; int top = 0; while (top < 31 && masks[0][top] == 0) top++;
    for (int g : new int[] {32, 4, 1}) { double bytes = 0; for (int line = 0; line < 32 / F; line++) for (int k = 0; k < 4; k++) for (int s = 0; s < F * S; ) { int m = (char) (masks[s % S][line * F + s / S] >>> 16 * k), w = 0, n = 0;
        do { w = Math.max(w, widths[s % S][(line * F + s / S) * 4 + k]); n++; s++; } while (s < F * S && s % g != 0 && line * F * S + s != (top + 1) * S && (char) (masks[s % S][line * F + s / S] >>> 16 * k) == m);
        if (m != 0) bytes += TAG + n * (Integer.bitCount(m) * w + 7 >> 3); }
      out[gi++] = (int) bytes + head; } return out; }
  public static void main(String[] a) throws Exception { load(); double[] logs = new double[4];
    for (var en : all.entrySet()) { double[] b = new double[4]; int[] forms = new int[7];
      for (In in : en.getValue()) { for (int i = 0; i < 4; i++) b[i] += Make.block(e, in.v, in.p, in.cells, i % 2 == 1, i > 1).length + 13; }
      double r = ref.get(en.getKey()); if (en.getKey().charAt(0) == '1') for (int i = 0; i < 4; i++) logs[i] += Math.log(b[i] / r) / 11;
      if (Boolean.getBoolean("v") || en.getKey().charAt(0) == '3') System.out.printf("%-50s today %.2f diffs %.2f strips %.2f fewest %.2f %s%n", en.getKey(), b[0] / r, b[1] / r, b[2] / r, b[3] / r, Arrays.toString(forms)); }
    System.out.println(Arrays.stream(logs).mapToObj(x -> "%.3f".formatted(Math.exp(x))).toList()); }
}

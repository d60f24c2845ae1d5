import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;
import org.trixel.model.cells.*;
import org.trixel.mesh.*;
import org.trixel.model.dataset.*;
import org.trixel.model.tile.*;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.cut.*;

/** Synthetic global series, cut by the real cutter. `Series NAME:LEVELxDAYS...` writes their pieces to the folder -Dwork. */
record Series(Dataset dataset, Tiling tiling, Map<Tile, List<byte[]>> pieces) {
    static final long DAY = Calendar.DAY_MILLIS, START = 16384 * DAY;

    /** With -Dkm, datasets have that halo and one of a day. Use another work folder. */
    static final long MILLIMETRES = 1_000_000L * Integer.getInteger("km", 0);

    record Kind(double degrees, long step, boolean isMean, int steps) {}

    static final Map<String, Kind> KINDS = Map.of(
            "monthly", new Kind(2, 30 * DAY, true, 512),
            "daily", new Kind(1.5, DAY, true, 256),
            "old", new Kind(2, DAY, true, 256),
            "six", new Kind(1, DAY / 4, false, 256),
            "fine", new Kind(.5, DAY / 4, false, 256),
            "sst", new Kind(.25, DAY, true, 64),
            "mask", new Kind(.25, 0, false, 1));

    static Dataset datasetOf(String name) {
        Kind kind = KINDS.get(name);
        int rows = (int) (180 / kind.degrees), micro = (int) (kind.degrees * 1e6);
        var grid = new RectilinearGrid(
                IntStream.range(0, rows).map(r -> -90_000_000 + micro / 2 + r * micro).toArray(),
                IntStream.range(0, 2 * rows).map(c -> -180_000_000 + micro / 2 + c * micro).toArray());
        var timing = kind.step == 0 ? Schema.Timing.TIMELESS : kind.isMean ? Schema.Timing.BOUNDED : Schema.Timing.INSTANTS;
        var schema = new Schema(grid, timing, Calendar.STANDARD, List.of(new Variable("v", "K", List.of())));
        return new Dataset(name, schema, kind.step == 0 ? Halo.NONE : new Halo(MILLIMETRES, Math.max(Calendar.HOUR_MILLIS, MILLIMETRES > 0 ? DAY : 0)), Map.of());
    }

    static Tiling tilingOf(String spec) {
        String[] size = spec.split(":")[1].split("x");
        return new Tiling(Integer.parseInt(size[0]), Long.parseLong(size[1]) * DAY);
    }

    static Path fileOf(String spec) { return Path.of(System.getProperty("work"), spec); }

    @SuppressWarnings("unchecked")
    static Series load(String spec) {
        try (var in = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(fileOf(spec))))) {
            Map<Tile, List<byte[]>> pieces = new HashMap<>();
            ((Map<List<Long>, List<byte[]>>) in.readObject()).forEach((key, bytes) ->
                    pieces.put(new Tile(new Trixel(key.get(0)), new TimeRange(key.get(1), key.get(2))), bytes));
            return new Series(datasetOf(spec.split(":")[0]), tilingOf(spec), pieces);
        } catch (IOException | ClassNotFoundException e) { throw new IllegalStateException(e); }
    }

    public static void main(String[] specs) throws IOException {
        for (String spec : specs) {
            if (Files.exists(fileOf(spec))) continue;
            Dataset dataset = datasetOf(spec.split(":")[0]);
            HashMap<List<Long>, List<byte[]>> pieces = new HashMap<>();
            try (var cutter = new PieceCutter(dataset, tilingOf(spec), 900 << 20, batch -> batch.pieces().forEach((tile, bytes) ->
                    pieces.computeIfAbsent(List.of(tile.trixel().id(), tile.period().start(), tile.period().end()), _ -> new ArrayList<>()).add(bytes)))) {
                cutter.add(source(dataset));
                cutter.finish();
            }
            try (var out = new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(fileOf(spec))))) { out.writeObject(pieces); }
            int[] sizes = pieces.values().stream().flatMap(List::stream).mapToInt(piece -> piece.length).sorted().toArray();
            System.out.printf("%s: %d tiles, %d pieces, median %.1f kB, largest %.0f kB, %.1f MB%n", spec, pieces.size(), sizes.length,
                    sizes[sizes.length / 2] / 1e3, sizes[sizes.length - 1] / 1e3, Arrays.stream(sizes).asLongStream().sum() / 1e6);
        }
    }

    /** Smooth, with noise, and missing over a third of the globe. */
    static CellSource source(Dataset dataset) {
        Kind kind = KINDS.get(dataset.name());
        int rows = (int) (180 / kind.degrees), columns = 2 * rows;
        return new CellSource() {
            public String name() { return dataset.name(); }
            public Schema schema() { return dataset.schema(); }
            public List<IngestUnit> units() {
                return kind.step == 0 ? List.<IngestUnit>of(IngestUnit.Step.TIMELESS) : LongStream.range(0, kind.steps).map(k -> START + k * kind.step).<IngestUnit>mapToObj(
                        t -> kind.isMean ? new IngestUnit.Step(t + kind.step / 2, new TimeRange(t, t + kind.step)) : IngestUnit.Step.at(t)).toList();
            }
            public int rows() { return rows; }
            public int columns() { return columns; }
            public int chunkRows(int layer) { return 1; }
            public CellPositions positions(int first, int count) { throw new IllegalStateException(); }
            public void close() {}
            public LayerValues read(int unit, int layer, int first, int count) {
                float[] v = new float[count * columns];
                double[] land = new double[columns], wave = new double[columns];
                Arrays.setAll(land, c -> Math.sin(c * kind.degrees / 31));
                Arrays.setAll(wave, c -> 3 * Math.sin(c * kind.degrees / 7 + unit));
                for (int r = 0; r < count; r++) {
                    double y = (first + r) * kind.degrees, coast = Math.sin(y / 19), mean = 260 + 40 * Math.sin(y / 57), swell = Math.cos(y / 5 + unit);
                    var noise = new SplittableRandom(Objects.hash(dataset.name()) * 1_000_003L + unit * 10_007L + first + r);
                    for (int c = 0; c < columns; c++) {
                        boolean isLand = land[c] * coast > .25;
                        v[r * columns + c] = kind.step == 0 ? (float) Math.floor(4 * Math.abs(wave[c] * swell) / 3 + noise.nextDouble())
                                : isLand ? Float.NaN : (float) (mean + wave[c] * swell + .2 * noise.nextDouble());
                    }
                }
                return new LayerValues.Floats(v, Packing.NONE);
            }
        };
    }
}

import java.io.*;
import java.lang.foreign.*;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.stream.IntStream;
import org.trixel.compute.*;
import org.trixel.compute.task.TileInput;
import org.trixel.job.*;
import org.trixel.model.cells.*;
import org.trixel.model.dataset.*;
import org.trixel.model.tile.*;
import org.trixel.model.time.Calendar;
import org.trixel.piece.*;
import org.trixel.piece.cut.PieceCutter;

/** Today DATA: Bench's masked mean of the same files by release 0.3.0's engine, from pieces in memory. It takes Bench's -Dsteps, -Dhold and -Dsingly. */
public final class Today {
    static final long APART = Tiling.DEFAULT.bucketMillis() / Integer.getInteger("steps", 32), START = 4566 * Tiling.DEFAULT.bucketMillis();
    static final boolean HOLD = Boolean.getBoolean("hold"), SINGLY = Boolean.getBoolean("singly");
    static final Map<String, Dataset> DATASETS = new HashMap<>();
    static final Map<String, Map<Tile, List<byte[]>>> PIECES = new HashMap<>();

    static void ingest(Path data, String kind, String name) throws IOException {
        boolean mask = name.equals("mask"), packed = kind.equals("real") && name.equals("temp");
        int rows = mask ? 721 : 900, columns = mask ? 1440 : 1800, step = mask ? 250_000 : 100_000, inset = mask ? 0 : 50_000;
        MemorySegment whole;
        try (var channel = FileChannel.open(data.resolve(kind, name + "_0.nc"))) { whole = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global()); }
        MemorySegment in = whole.asSlice(whole.byteSize() - 32L * rows * columns * (mask ? 1 : packed ? 2 : 4));
        String[] words = packed ? Files.readString(data.resolve(kind, "temp_0.packing")).split(" ") : null;
        Packing packing = packed ? new Packing(Double.parseDouble(words[0]), Double.parseDouble(words[1])) : Packing.NONE;
        var grid = new RectilinearGrid(IntStream.range(0, rows).map(r -> r * step + inset - 90_000_000).toArray(), IntStream.range(0, columns).map(c -> c * step + inset - 180_000_000).toArray());
        var schema = new Schema(grid, Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(new Variable("v", "1", List.of())));
        var dataset = new Dataset(mask ? "mask" : "driver", schema, new Halo(0, 0), Map.of());
        Map<Tile, List<byte[]>> tiles = new TreeMap<>(Comparator.comparing((Tile tile) -> tile.trixel().toString()).thenComparing(Comparator.naturalOrder()));
        var cutter = new PieceCutter(dataset, Tiling.DEFAULT, 400 << 20, batch -> batch.pieces().forEach((tile, bytes) -> tiles.computeIfAbsent(tile, _ -> new ArrayList<>()).add(bytes)));
        cutter.add(new CellSource() {
            public String name() { return name; }
            public Schema schema() { return schema; }
            public List<IngestUnit> units() { return IntStream.range(0, 32).<IngestUnit>mapToObj(t -> IngestUnit.Step.at(START + t * APART)).toList(); }
            public int rows() { return rows; }
            public int columns() { return columns; }
            public int chunkRows(int layer) { return 1; }
            public CellPositions positions(int first, int count) { throw new IllegalStateException(); }
            public void close() {}
            public LayerValues read(int unit, int layer, int first, int count) {
                float[] out = new float[count * columns];
                for (int i = 0; i < out.length; i++) {
                    long cell = ((long) unit * rows + first) * columns + i;
                    out[i] = mask ? in.get(ValueLayout.JAVA_BYTE, (unit * 721L + 720 - first - i / 1440) * 1440 + (i + 720) % 1440)
                            : packed ? in.getAtIndex(ValueLayout.JAVA_SHORT_UNALIGNED, cell) : in.getAtIndex(ValueLayout.JAVA_FLOAT_UNALIGNED, cell);
                }
                return new LayerValues.Floats(out, packing);
            }
        });
        cutter.finish();
        DATASETS.put(dataset.name(), dataset);
        PIECES.put(dataset.name(), tiles);
        System.err.printf("%s-%s: %.3f bits, with halos; %d tiles, %d pieces%n", kind, name, tiles.values().stream().flatMap(List::stream).mapToLong(p -> p.length).sum() * 8.0 / 32 / 900 / 1800, tiles.size(), tiles.values().stream().mapToInt(List::size).sum());
    }

    static List<Patch> patches(String name, Tile tile) {
        return PIECES.get(name).getOrDefault(tile, List.of()).stream().flatMap(bytes -> Piece.open(PieceBytes.of(bytes)).patches(DATASETS.get(name), _ -> true).stream()).toList();
    }

    static long run(int first, int end) {
        String text = "from: driver\ntime: [%s, %s]\njoin: {mask: {match: cell, within: 30m}}\nwhere: mask.v == 0\ngroup: {degrees: 1, time: year}\ncompute: {v: mean(driver.v)}\n"
                .formatted(Calendar.STANDARD.format(START + first * APART), Calendar.STANDARD.format(START + end * APART));
        Job job = Job.bind(JobSpec.parse(text), "", name -> Optional.ofNullable(DATASETS.get(name)));
        long cells = 0;
        for (var chunk : job.chunks(Tiling.DEFAULT)) {
            var merge = new ChunkMerge(job, chunk);
            var scan = new ChunkScan(job, chunk, merge.quantileQuery(), true);
            Tile last = null;
            for (Tile tile : PIECES.get("driver").keySet()) {
                if (!chunk.mayTouch(tile)) continue;
                if (last != null && !(HOLD && last.trixel().equals(tile.trixel()))) merge.add(scan.drain());
                scan.add(new TileInput(last = tile, patches("driver", tile).stream().filter(Patch::isOwned).toList(), Map.of("mask", patches("mask", tile)), Map.of()));
            }
            merge.add(scan.drain());
            merge.nextPass();
            if (!SINGLY || first == 0) merge.finish(job.groupsPerChunk()).forEach(block -> block.get());
            cells += merge.cellsScanned();
        }
        return cells;
    }

    public static void main(String[] args) throws Exception {
        var lines = new BufferedReader(new InputStreamReader(System.in));
        for (String name, loaded = ""; (name = lines.readLine()) != null; loaded = name) {
            String kind = name.equals("plain") || name.equals("dense") ? "plain" : "real";
            if (!name.equals(loaded)) {
                PIECES.clear();
                ingest(Path.of(args[0]), kind, "mask");
                ingest(Path.of(args[0]), kind, name.equals(kind) ? "rain" : "temp");
            }
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), cells = SINGLY ? IntStream.range(0, 32).mapToLong(t -> run(t, t + 1)).sum() : run(0, 32);
            if (cells != 32L * 900 * 1800) throw new AssertionError(cells + " cells");
            System.out.println("0 " + (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / 1e9);
        }
    }
}

package org.trixel.formats.write;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.io.LittleEndianDataOutputStream;
import dev.zarr.zarrjava.ZarrException;
import dev.zarr.zarrjava.core.Attributes;
import dev.zarr.zarrjava.store.FilesystemStore;
import dev.zarr.zarrjava.v3.Array;
import dev.zarr.zarrjava.v3.DataType;
import dev.zarr.zarrjava.v3.Group;
import dev.zarr.zarrjava.v3.GroupMetadata;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultTable;

/**
 * Writes a result as a Zarr version 3 store, with one zstd-compressed chunk for each slab of the {@link HyperslabWriter}. A
 * few chunks are compressed and written in the background at a time.
 */
final class ZarrWriter implements TableWriter {
    private static final String METADATA = "zarr.json";
    private static final int ZSTD_LEVEL = 1;
    private static final int CHUNKS_AT_ONCE = 6;

    /** The library's own store takes a short write, as on a disk that has just filled, for a whole one. */
    private static final class WholeWriteStore extends FilesystemStore {
        private final Path root;

        WholeWriteStore(Path root) {
            super(root);
            this.root = root;
        }

        @Override
        public void set(String[] keys, ByteBuffer bytes) {
            Path file = root.resolve(String.join("/", keys));
            try {
                Files.createDirectories(requireNonNull(file.getParent()));
                try (FileChannel channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE)) {
                    while (bytes.hasRemaining()) {
                        channel.write(bytes);
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
        }
    }

    private final Group group;
    private final List<Array> entries = new ArrayList<>();
    private final HyperslabWriter slabs;
    private final Queue<CompletableFuture<Void>> underWay = new ArrayDeque<>();

    private ZarrWriter(Path path, ResultTable table) throws IOException, ZarrException {
        this.group =
                Group.create(new WholeWriteStore(path).resolve(), new GroupMetadata(attributes(table.attributes())));
        this.slabs = new HyperslabWriter(
                table.shape(), table.entries().size(), (origin, _, values) -> writeSlab(origin, values));
    }

    static void checkNames(ResultLayout layout) {
        for (ResultLayout.Entry entry : layout.entries()) {
            checkName(entry.name());
        }
    }

    private static void checkName(String name) {
        if (name.startsWith("__")) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Zarr reserves names that begin with two underscores. Rename '%s' in the job, or write .nc or .csv.",
                    name);
        }
    }

    static ZarrWriter open(Path path, ResultTable table) throws IOException {
        try {
            ZarrWriter writer = new ZarrWriter(path, table);
            writer.start(table);
            consolidate(path);
            return writer;
        } catch (ZarrException e) {
            throw new IOException(e);
        }
    }

    @Override
    public void append(double[][] values, int from) throws IOException {
        slabs.append(values, from);
    }

    @Override
    public void finish() {
        awaitChunks(0);
    }

    /** Only waits, so that no chunk lands in a folder that is being removed. */
    @Override
    public void close() {
        underWay.forEach(chunk -> chunk.exceptionally(_ -> null).join());
    }

    private void start(ResultTable table) throws IOException, ZarrException {
        for (ResultDimension dimension : table.dimensions()) {
            Map<String, Object> attributes = table.attributes(dimension);
            if (dimension.name().equals(ResultDimension.REGION)) {
                table.regionNames().ifPresent(names -> attributes.put("names", names));
            }
            if (!dimension.texts().isEmpty()) {
                writeTexts(dimension, attributes);
                continue;
            }
            DataType type = dimension.type() == ResultDimension.Type.DOUBLE ? DataType.FLOAT64 : DataType.INT64;
            Array array = define(
                    dimension.name(), type, List.of(dimension.name()), new int[] {dimension.length()}, 1, attributes);
            HyperslabWriter.writeCoordinate(dimension, (origin, _, values) -> write(array, origin, values[0]));
            if (dimension.bounds().isPresent()) {
                List<String> names = List.of(dimension.name(), table.endsName());
                int[] shape = {dimension.length(), 2};
                Array bounds = define(table.boundsName(dimension), type, names, shape, 1, Map.of());
                HyperslabWriter.writeBounds(dimension, (origin, _, values) -> write(bounds, origin, values[0]));
            }
        }
        for (ResultTable.Positions each : table.positions()) {
            List<ResultDimension> along = ResultTable.lastTwo(table.dimensions());
            int[] shape = along.stream().mapToInt(ResultDimension::length).toArray();
            Array array = define(
                    each.name(),
                    DataType.FLOAT64,
                    Lists.transform(along, ResultDimension::name),
                    shape,
                    1,
                    each.attributes());
            HyperslabWriter.writeArray(shape, each.degrees(), (origin, _, values) -> write(array, origin, values[0]));
        }
        if (table.crsName().isPresent()) {
            define(table.crsName().get(), DataType.INT64, List.of(), new int[0], 1, ResultTable.CRS);
        }
        for (ResultLayout.Entry entry : table.entries()) {
            entries.add(define(
                    entry.name(),
                    DataType.FLOAT64,
                    table.dimensions().stream().map(ResultDimension::name).toList(),
                    table.shape(),
                    table.entries().size(),
                    table.attributes(entry)));
        }
    }

    /** The library has no arrays of strings. A chunk of them has their count, and then each one's length and bytes. */
    private void writeTexts(ResultDimension dimension, Map<String, Object> attributes) throws IOException {
        checkName(dimension.name());
        Map<String, Object> metadata = new TreeMap<>(Map.of(
                "zarr_format",
                3,
                "node_type",
                "array",
                "shape",
                List.of(dimension.length()),
                "data_type",
                "string",
                "chunk_grid",
                Map.of("name", "regular", "configuration", Map.of("chunk_shape", List.of(dimension.length()))),
                "chunk_key_encoding",
                Map.of("name", "default"),
                "fill_value",
                "",
                "codecs",
                List.of(Map.of("name", "vlen-utf8", "configuration", Map.of())),
                "dimension_names",
                List.of(dimension.name()),
                "attributes",
                attributes));
        var bytes = new ByteArrayOutputStream();
        var chunk = new LittleEndianDataOutputStream(bytes);
        chunk.writeInt(dimension.length());
        for (String text : dimension.texts()) {
            byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
            chunk.writeInt(encoded.length);
            chunk.write(encoded);
        }
        group.storeHandle.resolve(dimension.name(), "c", "0").set(ByteBuffer.wrap(bytes.toByteArray()));
        group.storeHandle
                .resolve(dimension.name(), METADATA)
                .set(ByteBuffer.wrap(new ObjectMapper().writeValueAsBytes(metadata)));
    }

    private Array define(
            String name,
            DataType type,
            List<String> dimensions,
            int[] shape,
            int arraysInSlab,
            Map<String, Object> attributes)
            throws IOException, ZarrException {
        checkName(name);
        return group.createArray(
                name,
                Array.metadataBuilder()
                        .withShape(Arrays.stream(shape).asLongStream().toArray())
                        .withChunkShape(HyperslabWriter.slabShape(shape, arraysInSlab))
                        .withDimensionNames(dimensions.toArray(String[]::new))
                        .withDataType(type)
                        .withFillValue(type == DataType.FLOAT64 ? "NaN" : 0)
                        .withCodecs(codecs -> codecs.withZstd(ZSTD_LEVEL))
                        .withAttributes(attributes(attributes))
                        .build());
    }

    /** For any slab, in any order. It does not keep the arrays. */
    void writeSlab(int[] origin, double[][] values) {
        for (int entry = 0; entry < values.length; entry++) {
            awaitChunks(CHUNKS_AT_ONCE - 1);
            Array array = entries.get(entry);
            double[] chunk = values[entry].clone();
            underWay.add(CompletableFuture.runAsync(() -> write(array, origin, chunk)));
        }
    }

    private void awaitChunks(int leaving) {
        while (underWay.size() > leaving) {
            try {
                underWay.remove().join();
            } catch (CompletionException e) {
                Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
                throw e;
            }
        }
    }

    /** The library would copy floats one by one, and encodes integers by a method that our version of cdm lacks. */
    private static void write(Array array, int[] origin, double[] values) {
        int[] shape = array.metadata().chunkShape();
        long[] chunk = IntStream.range(0, shape.length)
                .mapToLong(d -> origin[d] / shape[d])
                .toArray();
        ByteBuffer bytes = ByteBuffer.allocate(values.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        if (array.metadata().dataType == DataType.INT64) {
            Arrays.stream(values).forEach(value -> bytes.putLong((long) value));
        } else if (Arrays.stream(values).allMatch(Double::isNaN)) {
            // A chunk that is absent has the fill value.
            return;
        } else {
            bytes.asDoubleBuffer().put(values);
        }
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            array.storeHandle
                    .resolve(array.metadata().chunkKeyEncoding().encodeChunkKey(chunk))
                    .set(ByteBuffer.wrap(
                            zstd.setLevel(ZSTD_LEVEL).setChecksum(true).compress(bytes.array())));
        }
    }

    /** Copies each array's metadata into the group's, where xarray looks first. The library cannot do this. */
    private static void consolidate(Path store) throws IOException {
        ObjectMapper json = new ObjectMapper();
        ObjectNode root = (ObjectNode) json.readTree(store.resolve(METADATA).toFile());
        ObjectNode arrays = root.putObject("consolidated_metadata")
                .put("kind", "inline")
                .put("must_understand", false)
                .putObject("metadata");
        try (Stream<Path> folders = Files.list(store)) {
            for (Path array : folders.filter(Files::isDirectory).sorted().toList()) {
                arrays.set(
                        array.getFileName().toString(),
                        json.readTree(array.resolve(METADATA).toFile()));
            }
        }
        Files.write(store.resolve(METADATA), json.writeValueAsBytes(root));
    }

    private static Attributes attributes(Map<String, Object> values) {
        Attributes attributes = new Attributes();
        attributes.putAll(values);
        return attributes;
    }
}

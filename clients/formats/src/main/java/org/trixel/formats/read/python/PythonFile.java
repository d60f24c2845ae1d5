package org.trixel.formats.read.python;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.error.TrixelException;

/** Opens a file in a {@link PythonProcess}, as an {@link ArrayFile} whose chunks are fetched as they are read. */
public final class PythonFile {
    /** Follows a sentence's subject. */
    public static final String NEEDS_PYTHON = "is read with Python's libraries, which could not be started. Install"
            + " Python 3.11 or later with pip; or point TRIXEL_READERS_PYTHON at one that has the packages of"
            + " clients/python/readers.txt. A Java program must also set the property trixel.home to Trixel's folder";

    private static final AtomicInteger NUMBERS = new AtomicInteger();

    public enum Kind {
        GRIB,
        GEOTIFF,
        HDF4,
        HDF_EOS5,
        ODIM_IMAGE,
        RADAR_VOLUME
    }

    private final PythonProcess process;
    private final int number = NUMBERS.incrementAndGet();
    private boolean isClosed;

    private PythonFile(PythonProcess process) {
        this.process = process;
    }

    public static ArrayFile open(Path path, Kind kind) throws IOException {
        return openIfPossible(path, kind).orElseThrow(() -> new UnreadableFile("it %s", NEEDS_PYTHON));
    }

    /** Empty if Python or its libraries cannot be had. */
    public static Optional<ArrayFile> openIfPossible(Path path, Kind kind) throws IOException {
        Optional<PythonProcess> process = PythonProcess.acquire();
        try {
            return process.isEmpty() ? Optional.empty() : Optional.of(new PythonFile(process.get()).list(path, kind));
        } catch (Throwable e) {
            process.ifPresent(PythonProcess::release);
            throw e;
        }
    }

    private ArrayFile list(Path path, Kind kind) throws IOException {
        JsonNode file = PythonProcess.JSON.readTree(process.ask(
                Map.of("file", number, "kind", kind.name(), "path", path.toUri().getRawPath())));
        List<FileArray> arrays = IntStream.range(0, file.get("arrays").size())
                .mapToObj(index -> array(file.get("arrays").get(index), index))
                .toList();
        var global = Map.of("/", attributesOf(file));
        return new ArrayFile(file.get("format").asText(), arrays, () -> global, this::close);
    }

    private FileArray array(JsonNode array, int index) {
        int[] shape = integersOf(array.get("shape"));
        var dimensions = new ArrayList<ArrayDimension>();
        for (int axis = 0; axis < shape.length; axis++) {
            String name = array.get("dimensions").get(axis).asText();
            dimensions.add(
                    name.isEmpty()
                            ? ArrayDimension.unnamed(shape[axis], dimensions)
                            : ArrayDimension.named(name, shape[axis]));
        }
        var chunks = new Chunks(index, integersOf(array.get("chunks")));
        FileArray.Content content = NumberType.named(array.get("type").asText())
                .<FileArray.Content>map(type -> new FileArray.Numbers(type, ByteOrder.LITTLE_ENDIAN, chunks))
                .orElse(FileArray.Opaque.NOT_NUMBERS);
        var found = new FileArray("/", array.get("name").asText(), dimensions, attributesOf(array), content);
        String refusal = array.get("refusal").asText();
        return refusal.isEmpty() ? found : found.refused(refusal);
    }

    private static int[] integersOf(JsonNode list) {
        return Streams.stream(list).mapToInt(JsonNode::asInt).toArray();
    }

    private static ArrayAttributes attributesOf(JsonNode owner) {
        Map<String, List<Object>> attributes = new HashMap<>();
        for (var attribute : owner.get("attributes").properties()) {
            String type = attribute.getValue().get(0).asText();
            attributes.put(
                    attribute.getKey(),
                    Streams.stream(attribute.getValue())
                            .skip(1)
                            .map(value -> valueOf(type, value.asText()))
                            .toList());
        }
        return new ArrayAttributes(attributes);
    }

    private static Object valueOf(String type, String text) {
        String inJava = text.replace("nan", "NaN").replace("inf", "Infinity");
        return switch (type) {
            case "text" -> text;
            case "integer" -> (Object) new BigInteger(text).longValue();
            case "float64" -> Double.valueOf(inJava);
            default -> Float.valueOf(inJava);
        };
    }

    private void close() {
        if (!isClosed) {
            isClosed = true;
            try {
                if (process.isAlive()) {
                    process.ask(Map.of("file", number));
                }
            } finally {
                process.release();
            }
        }
    }

    private final class Chunks implements ArrayChunks {
        private final int array;
        private final int[] shape;

        Chunks(int array, int[] shape) {
            this.array = array;
            this.shape = shape;
        }

        @Override
        public int[] shape() {
            return shape;
        }

        @Override
        public byte[] read(int[] index) {
            TrixelException.throwIfInterrupted();
            return process.ask(Map.of("file", number, "array", array, "index", index));
        }

        @Override
        public byte[] fill() {
            throw new IllegalStateException("The library fills what was never written");
        }
    }
}

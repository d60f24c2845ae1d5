package org.trixel.formats.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.trixel.model.result.ResultBlock;

/** Blocks that cannot be written yet, by their first groups. Those that do not fit in memory wait in scratch files. */
final class EarlyBlocks {
    private record Shape(int entries, int groups, long checksum) {}

    private final Path scratch;
    private final Map<Long, double[][]> inMemory = new HashMap<>();
    private final Map<Long, Shape> onDisk = new HashMap<>();
    private long bytesFree;

    EarlyBlocks(Path scratch, long memoryBytes) {
        this.scratch = scratch;
        bytesFree = memoryBytes;
    }

    /** No two may overlap. It keeps the block's arrays. */
    void add(ResultBlock.Dense block) throws IOException {
        double[][] values = block.values();
        if (bytesOf(values) <= bytesFree) {
            bytesFree -= bytesOf(values);
            inMemory.put(block.firstGroup(), values);
        } else {
            long checksum = save(block.firstGroup(), values);
            onDisk.put(block.firstGroup(), new Shape(values.length, values[0].length, checksum));
        }
    }

    /** Removes the block that begins at this group, and gives its values. */
    Optional<double[][]> take(long first) throws IOException {
        double[][] values = inMemory.remove(first);
        if (values != null) {
            bytesFree += bytesOf(values);
            return Optional.of(values);
        }
        Shape shape = onDisk.remove(first);
        return shape == null ? Optional.empty() : Optional.of(load(first, shape));
    }

    /** With the headers of the arrays, which matter if the block is short. */
    private static long bytesOf(double[][] values) {
        return (values.length + 3L) * 24 + (long) values.length * values[0].length * Double.BYTES;
    }

    /** Returns the checksum of the file. */
    private long save(long first, double[][] values) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(values[0].length * Double.BYTES);
        try (var file = new CheckedOutputStream(Files.newOutputStream(fileOf(first)), new CRC32C())) {
            for (double[] entry : values) {
                bytes.asDoubleBuffer().put(entry);
                file.write(bytes.array());
            }
            return file.getChecksum().getValue();
        }
    }

    private double[][] load(long first, Shape shape) throws IOException {
        double[][] values = new double[shape.entries()][shape.groups()];
        try (var file = new CheckedInputStream(
                Files.newInputStream(fileOf(first), StandardOpenOption.DELETE_ON_CLOSE), new CRC32C())) {
            for (double[] entry : values) {
                ByteBuffer.wrap(file.readNBytes(shape.groups() * Double.BYTES))
                        .asDoubleBuffer()
                        .get(entry);
            }
            if (file.getChecksum().getValue() != shape.checksum()) {
                throw new IOException("a scratch file does not match its checksum");
            }
        }
        return values;
    }

    private Path fileOf(long first) {
        return scratch.resolve("block-" + first);
    }
}

package org.trixel.node.crash;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the jobs that this node is working on in a memory-mapped file, so that the {@code CrashReporter}, which is
 * another process, can read them while this JVM dies. The file is an array of big-endian longs, each a job's key or 0.
 * It is never synced, since nobody reads it after a restart. Not thread-safe: the {@link CrashGuard} owns it.
 */
public final class ActiveJobTable {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveJobTable.class);
    private static final String FILE = "active-jobs";
    private static final int MAX_JOBS = 8192;

    private final LongBuffer keys;
    private final BitSet used = new BitSet();

    private ActiveJobTable(LongBuffer keys) {
        this.keys = keys;
    }

    /** One that no other process can read. */
    public static ActiveJobTable inMemory() {
        return new ActiveJobTable(LongBuffer.allocate(MAX_JOBS));
    }

    /** A node must start even on a full disk, so then it does without the file. */
    public static ActiveJobTable inFolder(Path folder) {
        Path file = folder.resolve(FILE);
        try {
            // Written in full, so that a store to the mapping never needs a new block.
            Files.write(file, new byte[MAX_JOBS * Long.BYTES]);
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                return new ActiveJobTable(channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size())
                        .asLongBuffer());
            }
        } catch (IOException e) {
            LOG.warn("If this node runs out of memory, it cannot say which jobs it ran: {}", e.toString());
            return inMemory();
        }
    }

    public static List<Long> read(Path folder) throws IOException {
        LongBuffer keys =
                ByteBuffer.wrap(Files.readAllBytes(folder.resolve(FILE))).asLongBuffer();
        return IntStream.range(0, keys.limit())
                .mapToObj(keys::get)
                .filter(key -> key != 0)
                .toList();
    }

    /** Returns the job's slot, unless the table is full. */
    OptionalInt add(long key) {
        int slot = used.nextClearBit(0);
        if (slot == MAX_JOBS) {
            return OptionalInt.empty();
        }
        used.set(slot);
        keys.put(slot, key);
        return OptionalInt.of(slot);
    }

    void remove(int slot) {
        used.clear(slot);
        keys.put(slot, 0);
    }
}

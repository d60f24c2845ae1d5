package org.trixel.formats.write;

import static java.util.Objects.requireNonNull;
import static org.trixel.formats.write.DirectFile.PAGE_BYTES;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.trixel.model.error.TrixelException;

/**
 * Write-behind with write combining, for big-endian float64s that come for any place in a file. Values that follow
 * earlier ones join their <em>run</em>, and a thread of its own writes each run once it is full, or the stalest of too
 * many. So the caller only copies, into buffers that are used again. Not thread-safe.
 */
final class WriteBehind implements Closeable {
    private static final int RUN_BYTES = 1 << 20;

    /** Enough for a result that comes from thirty nodes at once. */
    private static final int MAX_RUNS = 128;

    private static final int MAX_WRITES = 16;

    /** @param from the index of its first byte in the buffer, whose index 0 stands for {@code base} in the file */
    private record Run(ByteBuffer buffer, long base, int from) {
        long end() {
            return base + buffer.position();
        }
    }

    private final DirectFile file;
    private final int runBytes;
    private final int maxRuns;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("trixel-writer").daemon().factory());
    private final SequencedMap<Long, Run> runsByEnd = new LinkedHashMap<>();
    private final Queue<Future<ByteBuffer>> writes = new ArrayDeque<>();

    /**
     * @param streams how many places are written in turn at least, such as one for each variable
     * @param totalBytes about how many will be written
     */
    WriteBehind(DirectFile file, int streams, long totalBytes) {
        this.file = file;
        long memory = Math.min((long) MAX_RUNS * RUN_BYTES, Runtime.getRuntime().maxMemory() / 8);
        long bytes = Math.min(totalBytes / 8, memory / MAX_WRITES) / streams;
        runBytes = Math.clamp(bytes / PAGE_BYTES, 1, RUN_BYTES / PAGE_BYTES) * PAGE_BYTES;
        maxRuns = (int) (Math.min(memory, totalBytes) / runBytes) + 1;
    }

    /** No two calls may be for the same bytes. It does not keep the array. */
    void put(long position, double[] values, int from, int count) throws IOException {
        Run run = runsByEnd.remove(position);
        if (run == null) {
            run = begin(position);
        }
        for (int next = from, end = from + count; next < end; ) {
            ByteBuffer buffer = run.buffer;
            int taken = Math.min(end - next, Math.ceilDiv(runBytes - buffer.position(), Double.BYTES));
            buffer.asDoubleBuffer().put(values, next, taken);
            buffer.position(buffer.position() + taken * Double.BYTES);
            next += taken;
            if (buffer.position() >= runBytes) {
                // The last value may reach into the next page.
                Run rest = begin(run.base + runBytes);
                rest.buffer.put(buffer.slice(runBytes, buffer.position() - runBytes));
                buffer.position(runBytes);
                write(run);
                run = rest;
            }
        }
        runsByEnd.put(run.end(), run);
    }

    private Run begin(long position) throws IOException {
        if (runsByEnd.size() >= maxRuns) {
            write(runsByEnd.pollFirstEntry().getValue());
        }
        boolean reuses = writes.size() >= MAX_WRITES
                || (!writes.isEmpty() && writes.element().isDone());
        ByteBuffer buffer = reuses
                ? await(writes.remove())
                : ByteBuffer.allocateDirect(runBytes + 2 * PAGE_BYTES).alignedSlice(PAGE_BYTES);
        int from = (int) (position % PAGE_BYTES);
        return new Run(buffer.clear().position(from), position - from, from);
    }

    private void write(Run run) {
        writes.add(writer.submit(() -> {
            file.write(run.buffer.flip().position(run.from), run.base);
            return run.buffer;
        }));
    }

    private static <T> T await(Future<T> work) throws IOException {
        try {
            return work.get();
        } catch (ExecutionException e) {
            throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    /** Returns once all has been written, though perhaps not synced. */
    void finish() throws IOException {
        runsByEnd.values().forEach(this::write);
        runsByEnd.clear();
        while (!writes.isEmpty()) {
            await(writes.remove());
        }
        await(file.syncs());
    }

    /** Drops what has not been written. */
    @Override
    public void close() throws IOException {
        try (file;
                writer) {
            writer.shutdownNow();
        }
    }
}

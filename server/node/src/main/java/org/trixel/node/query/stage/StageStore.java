package org.trixel.node.query.stage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.job.Stage;
import org.trixel.job.group.Chunk;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.JobRecord;

/**
 * The chunks of stages that this node keeps, each in a {@link ChunkFile}. A job's chunks go together, once nobody has
 * used them for some minutes; or sooner, if it is idle and another job needs the room. Thread-safe.
 */
public final class StageStore {
    private static final Logger LOG = LoggerFactory.getLogger(StageStore.class);

    /** Room for a few of the largest jobs. One site keeps all of a job's stages. */
    private static final long MAX_BYTES = 16L << 30;

    /** What is known of a chunk stays in the heap, so the smallest counts for this much. */
    private static final long MIN_CHUNK_BYTES = 256 << 10;

    private static final Duration MAX_IDLE = Duration.ofMinutes(3);
    private static final Duration MAX_IDLE_WITHOUT_ROOM = Duration.ofSeconds(15);

    /** @param stage its plan's reference, since a guess at a job's record may differ from the one that is confirmed */
    public record Key(JobRecord stage, int chunk) {}

    private static final class OfJob {
        final Map<Key, ChunkFile> chunks = new ConcurrentHashMap<>();
        final Stopwatch idle = new Stopwatch();
    }

    private final Path folder;
    private final BooleanSupplier diskHasRoom;
    private final Map<String, OfJob> jobs = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();
    private boolean isSweeping;

    /** @param folder one that is emptied when the node starts */
    public StageStore(Path folder, BooleanSupplier diskHasRoom) {
        this.folder = folder;
        this.diskHasRoom = diskHasRoom;
    }

    /** Notes that a job is still at work, so that its chunks stay. */
    public void touch(String job) {
        Optional.ofNullable(jobs.get(job)).ifPresent(kept -> kept.idle.restart());
    }

    public boolean has(Key key) {
        return find(key).isPresent();
    }

    Optional<ChunkFile> find(Key key) {
        touch(key.stage.getId());
        return Optional.ofNullable(jobs.get(key.stage.getId())).map(kept -> kept.chunks.get(key));
    }

    /** Throws {@link ErrorCode#DISK_FULL} unless there is room for another chunk. */
    public void makeRoom() {
        if (!hasRoom()) {
            dropJobsIdleFor(MAX_IDLE_WITHOUT_ROOM);
        }
        if (!hasRoom()) {
            throw new TrixelException(
                    ErrorCode.DISK_FULL,
                    "The nodes have no temporary space left for the job's stages. Try again when other jobs have ended, or group the stages more coarsely.");
        }
    }

    private boolean hasRoom() {
        return bytes.get() < MAX_BYTES && diskHasRoom.getAsBoolean();
    }

    /** @param values by entry, and by the keys of the chunk's groups */
    public void put(Key key, Stage stage, Chunk chunk, double[][] values) {
        Path path = folder.resolve("stage-" + UUID.randomUUID());
        try {
            add(key, ChunkFile.write(path, stage, chunk, values)).ifPresent(this::drop);
        } catch (IOException e) {
            delete(path);
            throw new TrixelException(
                            ErrorCode.DISK_FULL,
                            "A part of stage '%s' could not be written: %s. See 'trixel status'.",
                            stage.name(),
                            e.getMessage())
                    .causedBy(e);
        }
    }

    /** Returns the file that it replaces. */
    private synchronized Optional<ChunkFile> add(Key key, ChunkFile file) {
        bytes.addAndGet(weightOf(file));
        if (!isSweeping) {
            isSweeping = true;
            Thread.startVirtualThread(this::sweep);
        }
        touch(key.stage.getId());
        return Optional.ofNullable(
                jobs.computeIfAbsent(key.stage.getId(), _ -> new OfJob()).chunks.put(key, file));
    }

    /** For a file that has proved unreadable. */
    void forget(Key key, ChunkFile file) {
        OfJob kept = jobs.get(key.stage.getId());
        if (kept != null && kept.chunks.remove(key, file)) {
            drop(file);
        }
    }

    private void sweep() {
        do {
            InterruptibleWaits.sleep(MAX_IDLE_WITHOUT_ROOM);
            dropJobsIdleFor(hasRoom() ? MAX_IDLE : MAX_IDLE_WITHOUT_ROOM);
        } while (goesOnSweeping());
    }

    private synchronized boolean goesOnSweeping() {
        isSweeping = !jobs.isEmpty();
        return isSweeping;
    }

    private void dropJobsIdleFor(Duration time) {
        for (OfJob kept : takeJobsIdleFor(time)) {
            kept.chunks.forEach((key, file) -> {
                if (kept.chunks.remove(key, file)) {
                    drop(file);
                }
            });
        }
    }

    private synchronized List<OfJob> takeJobsIdleFor(Duration time) {
        List<OfJob> idle = new ArrayList<>();
        jobs.values().removeIf(kept -> kept.idle.elapsed().compareTo(time) > 0 && idle.add(kept));
        return idle;
    }

    private static long weightOf(ChunkFile file) {
        return Math.max(MIN_CHUNK_BYTES, file.bytes());
    }

    private void drop(ChunkFile file) {
        bytes.addAndGet(-weightOf(file));
        delete(file.path());
    }

    private static void delete(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}", path, e);
        }
    }
}

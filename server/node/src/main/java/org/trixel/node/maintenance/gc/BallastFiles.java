package org.trixel.node.maintenance.gc;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.node.scheduler.PeriodicTask;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Ballast files, as in CockroachDB: two files that only take up disk space, so that deleting them frees some when
 * another program fills the disk. One is deleted at once, so that the catalog can still write its log. That space may
 * be taken too, so the other is kept for the node's next start. Both are written again when the disk has room.
 */
public final class BallastFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BallastFiles.class);
    private static final int FILE_BYTES = 4 << 20;

    /** With less than this free, the catalog's next write may fail. */
    private static final long LOW_BYTES = 2 << 20;

    private static final long AMPLE_BYTES = 4 * FILE_BYTES;
    private static final Duration PAUSE = Duration.ofMillis(250);

    private final Path folder;
    private final Path forRunning;
    private final Path forStarting;
    private final PeriodicTask periodicTask;

    /** Blocks until the disk has room for the node to start. */
    public BallastFiles(Path folder) {
        this.folder = folder;
        forRunning = folder.resolve("ballast-running");
        forStarting = folder.resolve("ballast-starting");
        if (freeBytes() < FILE_BYTES) {
            drop(forRunning);
            drop(forStarting);
        }
        if (freeBytes() < LOW_BYTES) {
            LOG.error("The disk of {} is full. The node will start once {} MiB are free.", folder, LOW_BYTES >> 20);
        }
        while (freeBytes() < LOW_BYTES) {
            InterruptibleWaits.sleep(PAUSE);
        }
        periodicTask = new PeriodicTask("ballast", PAUSE, this::trim);
    }

    /** If the disk is full, deletes the first file. Returns when its space is free, whichever thread has freed it. */
    public synchronized void makeRoom() {
        if (freeBytes() < LOW_BYTES) {
            drop(forRunning);
        }
    }

    private void trim() {
        makeRoom();
        for (Path file : List.of(forStarting, forRunning)) {
            if (file.toFile().length() < FILE_BYTES && freeBytes() >= AMPLE_BYTES) {
                fill(file);
            }
        }
    }

    private void drop(Path file) {
        if (file.toFile().delete()) {
            LOG.warn("The disk is full. Deleted {}, to make room for the catalog.", file);
        }
    }

    /** Writes random bytes, which a file system cannot compress. */
    private static void fill(Path file) {
        byte[] noise = new byte[FILE_BYTES];
        new SplittableRandom(file.hashCode()).nextBytes(noise);
        try (OutputStream out = new FileOutputStream(file.toFile())) {
            out.write(noise);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long freeBytes() {
        return folder.toFile().getUsableSpace();
    }

    @Override
    public void close() {
        periodicTask.close();
    }
}

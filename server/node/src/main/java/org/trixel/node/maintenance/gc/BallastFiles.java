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
 * Two files that only take up room, to give it back when another program fills the disk. One goes at once, so that the
 * catalog can still write. That room may be taken too, so the other is kept for the node's next start.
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

    /** Returns when the disk has room for the node to start. */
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

    /** If the disk is full, returns when the ballast's room is free, whichever thread has freed it. */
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

    /** With noise, which a file system cannot compress. */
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

package org.trixel.bench.setup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.LocalCluster;

/**
 * A temporary local federation in a new folder. Closing stops it and removes the folder, unless {@link #keep} was
 * called.
 */
public final class ScratchCluster implements AutoCloseable {
    private final Path folder;
    private final LocalCluster cluster;
    private boolean staysUp;

    public ScratchCluster(Path parent, ClusterSpec spec) throws IOException {
        folder = Files.createTempDirectory(Files.createDirectories(parent), "cluster-");
        cluster = LocalCluster.up(folder, spec);
    }

    public LocalCluster cluster() {
        return cluster;
    }

    /** Leaves it running, and returns its folder. */
    public Path keep() {
        staysUp = true;
        return folder;
    }

    @Override
    public void close() throws IOException {
        if (!staysUp) {
            // Cancellation must not cancel the cleaning up.
            Thread.interrupted();
            cluster.down();
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}

package org.trixel.catalog.membership;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CommandWriter;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.DiskReserve;

/**
 * A background loop that writes to the log when this voter's free disk space falls below its reserve, and when it
 * recovers. {@code ReserveQuotas} goes by these reports to keep clients from growing the catalog.
 */
public final class DiskReporter {
    private static final Logger LOG = LoggerFactory.getLogger(DiskReporter.class);
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration SEATLESS_PAUSE = Duration.ofSeconds(2);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

    private final CatalogNodeContext node;
    private final CommandWriter writer;
    private final File folder;

    public DiskReporter(CatalogNodeContext node, CommandWriter writer, Path folder) {
        this.node = node;
        this.writer = writer;
        this.folder = folder.toFile();
    }

    /** To be called in a loop, by one thread. It compares with the state, so a lost or late report is put right. */
    public void step() throws InterruptedException {
        Thread.sleep(node.voter().isPresent() || node.voters().contains(node.self()) ? PAUSE : SEATLESS_PAUSE);
        String seat = node.identity().seat().id();
        Head head = node.replica().head();
        long reserve = DiskReserve.bytesOf(folder.getTotalSpace());
        boolean isFull = folder.getUsableSpace() < reserve;
        if (head.getSeatsList().contains(seat) && isFull != head.containsFullDisks(seat)) {
            Command.DiskReport.Builder report = Command.DiskReport.newBuilder()
                    .setSeat(seat)
                    .setIsFull(isFull)
                    .setReserveBytes(reserve);
            try {
                var _ = writer.write(Command.newBuilder().setDiskReport(report).build(), WRITE_TIMEOUT);
            } catch (TrixelException e) {
                LOG.debug("{} could not report on its disk: {}", node.self(), e.getMessage());
            }
        }
    }
}

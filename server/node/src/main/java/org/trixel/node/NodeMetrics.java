package org.trixel.node;

import com.google.common.base.Ascii;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.CatalogView;
import org.trixel.disk.DiskReport;
import org.trixel.disk.PieceStore;
import org.trixel.model.federation.Member;
import org.trixel.node.metrics.MetricSink;
import org.trixel.protocol.Release;

/** Reports the metrics of a node's catalog and disk, and says whether the node is ready. */
record NodeMetrics(Member self, Catalog catalog, Path dir, PieceStore store, DiskWatchdog watchdog) {
    Optional<String> unreadiness() {
        if (!catalog.isReady()) {
            return Optional.of("It has not caught up with the catalog, or has no room for it.");
        }
        if (!catalog.knowsLeader()) {
            return Optional.of("It knows of no leader of the catalog.");
        }
        if (!store.hasWorkingDisk()) {
            return Optional.of("All its disks for pieces have failed.");
        }
        return watchdog.fault().map(fault -> "Its disk has failed.");
    }

    void report(MetricSink metrics) {
        metrics.gauge(
                "trixel_node", "Names the node.", 1, "node", self.name(), "site", self.site(), "release", Release.NAME);
        metrics.flag(
                "trixel_ready", "Whether /readyz answers 200.", unreadiness().isEmpty());
        reportCatalog(metrics, catalog.view());
        boolean hasFailed = watchdog.fault().isPresent();
        metrics.flag(
                "trixel_disk_failed",
                "Whether the disk of its folder, or every disk for pieces, has failed.",
                hasFailed || !store.hasWorkingDisk());
        if (!hasFailed) {
            reportDisk(metrics);
        }
    }

    private void reportCatalog(MetricSink metrics, CatalogView view) {
        metrics.gauge(
                "trixel_catalog_applied_index", "The last entry of the log that this node has applied.", view.index());
        metrics.gauge("trixel_catalog_version", "The newest version that this node knows of.", view.version());
        metrics.flag("trixel_catalog_has_leader", "Whether this node knows of a leader.", catalog.knowsLeader());
        metrics.flag("trixel_catalog_is_leader", "Whether this node leads.", catalog.leads());
        metrics.flag(
                "trixel_catalog_is_voter",
                "Whether this node has a seat.",
                view.voters().contains(self));
        metrics.gauge(
                "trixel_catalog_lagging_seats",
                "Seats whose logs have fallen behind the leader's.",
                view.seats().stream().filter(view::isLagging).count());
    }

    private void reportDisk(MetricSink metrics) {
        metrics.gauge(
                "trixel_disk_size_bytes",
                "The size of the data folder's file system.",
                dir.toFile().getTotalSpace());
        metrics.gauge(
                "trixel_disk_free_bytes", "The free space on it.", dir.toFile().getUsableSpace());
        metrics.flag("trixel_disk_full", "Whether the node refuses pieces for lack of room.", store.isFull());
        metrics.gauge("trixel_stored_bytes", "The size of the pieces that this node holds.", store.bytesStored());
        List<DiskReport> disks = store.disks();
        metrics.gauge(
                "trixel_piece_disks_free_bytes",
                "The free space on the disks for pieces that work.",
                disks.stream().mapToLong(DiskReport::freeBytes).sum());
        for (DiskReport.State state : DiskReport.State.values()) {
            metrics.gauge(
                    "trixel_piece_disks",
                    "The disks for pieces that are in each state.",
                    disks.stream().filter(disk -> disk.state() == state).count(),
                    "state",
                    Ascii.toLowerCase(state.name()));
        }
    }
}

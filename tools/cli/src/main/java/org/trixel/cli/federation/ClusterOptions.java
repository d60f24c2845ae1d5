package org.trixel.cli.federation;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.link.WanSpec;
import org.trixel.model.tile.Tiling;
import org.trixel.node.query.coordinator.JobLimits;
import picocli.CommandLine.Option;

/**
 * The options that set a local cluster's {@link ClusterSpec}: its size, links, tiling and limits. An option that is
 * left out keeps the value of an existing cluster, or else the default. {@code cluster up} and the benchmarks share
 * them.
 */
public final class ClusterOptions {
    @Option(names = "--sites", paramLabel = "N", description = "Default: 3.")
    Optional<Integer> sites = Optional.empty();

    @Option(
            names = "--nodes-per-site",
            paramLabel = "N",
            description = "Default: 5. It takes 3 sites of 5 to survive the loss of a site and two more nodes.")
    Optional<Integer> nodesPerSite = Optional.empty();

    @Option(names = "--racks", paramLabel = "N", description = "Deals each site's nodes over so many racks.")
    Optional<Integer> racks = Optional.empty();

    /**
     * This and {@code --wan-mbit} turn the link emulator on, which shows what distance costs; it gains no speed. Off
     * since it slows every call between sites, and is one more process. Give them to time or test a federation as if
     * its sites were apart (journal/decisions/local-cluster.md).
     */
    @Option(
            names = "--round-trip-ms",
            paramLabel = "MS",
            split = ",",
            description = "Delays traffic between sites 1-2, 1-3 and 2-3; one value is for all.")
    List<Double> roundTripMillis = List.of();

    @Option(names = "--wan-mbit", paramLabel = "N", description = "Caps what each site sends to each other, in Mbit/s.")
    Optional<Double> wanMegabits = Optional.empty();

    /**
     * Shows how bulk traffic delays heartbeats behind a plain router; it gains no speed. Off because it is the harsher
     * of two models. Give it to test the pacing of links (journal/decisions/link-priority.md).
     */
    @Option(
            names = "--wan-queue-ms",
            paramLabel = "MS",
            description = "Gives each capped link one queue this deep, instead of fair turns for its connections.")
    Optional<Integer> wanQueueMillis = Optional.empty();

    @Option(names = "--tile-level", paramLabel = "L", description = "The level of the trixels that data is cut into.")
    Optional<Integer> tileLevel = Optional.empty();

    @Option(names = "--bucket", paramLabel = "T", description = "A tile's length in time, as in 4d.")
    Optional<Duration> bucket = Optional.empty();

    @Option(names = "--heap", paramLabel = "SIZE", description = "Each node's heap (default: 1g).")
    Optional<String> heap = Optional.empty();

    @Option(
            names = "--processors",
            paramLabel = "N",
            description = "Each node's (default: enough to fill the machine).")
    Optional<Integer> processors = Optional.empty();

    @Option(names = "--disks", paramLabel = "N", description = "Gives each node so many folders that share its pieces.")
    Optional<Integer> disks = Optional.empty();

    @Option(names = "--max-result-bytes", paramLabel = "N", description = "Refuses jobs with a larger result.")
    Optional<Long> maxResultBytes = Optional.empty();

    @Option(
            names = "--max-cross-site-bytes",
            paramLabel = "N",
            description = "Refuses jobs that would send more between sites.")
    Optional<Long> maxCrossSiteBytes = Optional.empty();

    @Option(
            names = "--sweep-after",
            paramLabel = "T",
            description = "Removes an ingest's pieces once its client has been silent this long (default: 10m).")
    Optional<Duration> sweepAfter = Optional.empty();

    public ClusterSpec applyTo(ClusterSpec base) {
        return new ClusterSpec(
                sites.orElse(base.sites()),
                nodesPerSite.orElse(base.nodesPerSite()),
                new Tiling(
                        tileLevel.orElse(base.tiling().level()),
                        bucket.map(Duration::toMillis).orElse(base.tiling().bucketMillis())),
                new WanSpec(
                        roundTripMillis.isEmpty() ? base.wan().roundTripMillis() : roundTripMillis,
                        wanMegabits.orElse(base.wan().megabitsPerSecond()),
                        wanQueueMillis.orElse(base.wan().queueMillis())),
                new JobLimits(
                        maxResultBytes.orElse(base.limits().resultBytes()),
                        maxCrossSiteBytes.orElse(base.limits().crossSiteBytes())),
                heap.orElse(base.heap()),
                sweepAfter.map(Duration::toMillis).orElse(base.sweepAfterMillis()),
                processors.orElse(base.processors()),
                disks.orElse(base.disks()),
                racks.orElse(base.racks()));
    }
}

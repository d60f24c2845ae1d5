package org.trixel.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.trixel.cluster.link.EmulatorRoutes;
import org.trixel.cluster.link.WanSpec;
import org.trixel.cluster.process.PortAllocator;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.node.maintenance.gc.SweepService;
import org.trixel.node.query.coordinator.JobLimits;

/**
 * The settings with which a {@link LocalCluster} is bootstrapped: its size, tiling, links and limits. Nodes that are
 * added later do not change it. It is saved as JSON in the cluster's folder, under the components' names.
 *
 * @param heap each node's, as for {@code -Xmx}
 * @param processors that each node may use; 0 to let each site's nodes together fill the machine
 */
public record ClusterSpec(
        int sites,
        int nodesPerSite,
        Tiling tiling,
        WanSpec wan,
        JobLimits limits,
        String heap,
        long sweepAfterMillis,
        int processors) {
    private static final List<String> SITE_NAMES = List.of("tallgrass", "fjordvik", "oakmere");
    private static final int MAX_NODES = 200;

    public static final ClusterSpec DEFAULT = of(3, 5);

    public ClusterSpec {
        if (sites < 1 || nodesPerSite < 1 || (long) sites * nodesPerSite > MAX_NODES) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "A cluster on one machine has 1 to %d nodes, not %d sites of %d.",
                    MAX_NODES,
                    sites,
                    nodesPerSite);
        }
        if (!heap.matches("[1-9]\\d{0,5}[mMgG]")) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "'%s' is not a heap size, such as 512m or 2g.", heap);
        }
        if (limits.resultBytes() <= 0 || limits.crossSiteBytes() <= 0) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "A limit must be a positive number of bytes.");
        }
        if (processors < 0) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "A node cannot have %d processors.", processors);
        }
        SweepService.checkSweepAfter(Duration.ofMillis(sweepAfterMillis));
        wan.checkFits(sites);
    }

    public static ClusterSpec of(int sites, int nodesPerSite) {
        return new ClusterSpec(
                sites,
                nodesPerSite,
                Tiling.DEFAULT,
                WanSpec.NONE,
                JobLimits.DEFAULT,
                "1g",
                SweepService.DEFAULT_SWEEP_AFTER.toMillis(),
                0);
    }

    public ClusterSpec withTiling(Tiling other) {
        return new ClusterSpec(sites, nodesPerSite, other, wan, limits, heap, sweepAfterMillis, processors);
    }

    public ClusterSpec withWan(WanSpec other) {
        return new ClusterSpec(sites, nodesPerSite, tiling, other, limits, heap, sweepAfterMillis, processors);
    }

    public ClusterSpec withHeap(String other) {
        return new ClusterSpec(sites, nodesPerSite, tiling, wan, limits, other, sweepAfterMillis, processors);
    }

    public ClusterSpec withProcessors(int other) {
        return new ClusterSpec(sites, nodesPerSite, tiling, wan, limits, heap, sweepAfterMillis, other);
    }

    /** Names the nodes, and takes two ports for each. */
    Federation newFederation() throws IOException {
        Iterator<Integer> ports = PortAllocator.take(2 * sites * nodesPerSite).iterator();
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < sites; index++) {
            String site = index < SITE_NAMES.size() ? SITE_NAMES.get(index) : "site" + (index + 1);
            for (int number = 1; number <= nodesPerSite; number++) {
                members.add(new Member(site + "-" + number, site, hostOf(site), ports.next(), ports.next()));
            }
        }
        return new Federation(members, tiling);
    }

    /** @param others how many nodes there are already */
    Member newMember(String name, String site, int others) throws IOException {
        if (others >= MAX_NODES) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A cluster on one machine has at most %d nodes.", MAX_NODES);
        }
        List<Integer> ports = PortAllocator.take(2);
        return new Member(name, site, hostOf(site), ports.getFirst(), ports.getLast());
    }

    private String hostOf(String site) {
        return wan.needsEmulator() ? EmulatorRoutes.hostOf(site) : EmulatorRoutes.LOOPBACK;
    }
}

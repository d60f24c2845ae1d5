package org.trixel.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
 * @param disks how many each node lists; 0 for none, which is not saved, so that an earlier release can read the file
 * @param racks over how many each site's nodes are dealt; 0 for none, which is not saved, so that an earlier release can
 *     read the file
 */
public record ClusterSpec(
        int sites,
        int nodesPerSite,
        Tiling tiling,
        WanSpec wan,
        JobLimits limits,
        String heap,
        long sweepAfterMillis,
        int processors,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int disks,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int racks) {
    private static final List<String> SITE_NAMES = List.of("tallgrass", "fjordvik", "oakmere");
    private static final int MAX_NODES = 200;
    private static final int MAX_DISKS = 64;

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
        if (disks < 0 || disks > MAX_DISKS) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A node on this machine has up to %d disks, not %d.", MAX_DISKS, disks);
        }
        if (racks < 0 || racks > MAX_NODES) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "A site has up to %d racks, not %d.", MAX_NODES, racks);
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
                0,
                0,
                0);
    }

    public ClusterSpec withTiling(Tiling other) {
        return new ClusterSpec(
                sites, nodesPerSite, other, wan, limits, heap, sweepAfterMillis, processors, disks, racks);
    }

    public ClusterSpec withWan(WanSpec other) {
        return new ClusterSpec(
                sites, nodesPerSite, tiling, other, limits, heap, sweepAfterMillis, processors, disks, racks);
    }

    public ClusterSpec withHeap(String other) {
        return new ClusterSpec(
                sites, nodesPerSite, tiling, wan, limits, other, sweepAfterMillis, processors, disks, racks);
    }

    public ClusterSpec withProcessors(int other) {
        return new ClusterSpec(sites, nodesPerSite, tiling, wan, limits, heap, sweepAfterMillis, other, disks, racks);
    }

    public ClusterSpec withRacks(int other) {
        return new ClusterSpec(
                sites, nodesPerSite, tiling, wan, limits, heap, sweepAfterMillis, processors, disks, other);
    }

    /** Names the nodes, and takes two ports for each. */
    Federation newFederation() throws IOException {
        Iterator<Integer> ports = PortAllocator.take(2 * sites * nodesPerSite).iterator();
        List<Member> members = new ArrayList<>();
        Map<String, String> racksByName = new HashMap<>();
        for (int index = 0; index < sites; index++) {
            String site = index < SITE_NAMES.size() ? SITE_NAMES.get(index) : "site" + (index + 1);
            for (int number = 1; number <= nodesPerSite; number++) {
                members.add(new Member(site + "-" + number, site, hostOf(site), ports.next(), ports.next()));
                racksByName.put(members.getLast().name(), racks == 0 ? "" : rackName((number - 1) % racks));
            }
        }
        return new Federation(members, tiling).withRacks(racksByName);
    }

    /** The one that has the fewest of a site's nodes, or none if the cluster has no racks. */
    String emptiestRack(List<LocalNode> nodesOfSite) {
        return IntStream.range(0, racks)
                .mapToObj(ClusterSpec::rackName)
                .min(Comparator.comparingLong(rack -> nodesOfSite.stream()
                        .filter(node -> rack.equals(node.rack()))
                        .count()))
                .orElse("");
    }

    private static String rackName(int index) {
        return "rack" + (index + 1);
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

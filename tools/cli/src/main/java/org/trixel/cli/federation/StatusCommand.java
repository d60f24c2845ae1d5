package org.trixel.cli.federation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.MembersClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.protocol.v1.DiskStatus;
import org.trixel.protocol.v1.FederationStatus;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.Risk;
import org.trixel.protocol.v1.VectorLoopUse;
import picocli.CommandLine.Command;
import picocli.CommandLine.IExitCodeGenerator;
import picocli.CommandLine.Option;

/**
 * {@code trixel status}: shows each node's health, whether all data is fully replicated, and the progress of repair and
 * rebalancing. The nested records' components are the keys of the JSON answer.
 */
@Command(name = "status", description = "Shows which nodes are up, and whether all data has all its copies.")
public final class StatusCommand extends ClientCommand implements IExitCodeGenerator {
    private static final String UNAVAILABLE =
            " or later: the catalog is UNAVAILABLE. If most seats are lost for good, run 'trixel recover'";

    @Option(names = "--check", description = "Exits with 3 unless the catalog works and all is fully replicated.")
    boolean check;

    private int exitStatus;

    /** The pieces that a node has fetched for repair since it started. */
    record Repaired(long pieces, long bytesWithinSite, long bytesCrossSite) {}

    /** Shares are of all tiles, from 0 to 1. */
    record AtRisk(int fewestCopies, double belowCopyRule, double withoutCopy) {
        static AtRisk of(Risk risk) {
            return new AtRisk(risk.getFewestCopies(), risk.getBelowCopyRule(), risk.getWithoutCopy());
        }

        String describe() {
            if (belowCopyRule == 0) {
                return "nothing: every tile has %d or more complete copies".formatted(fewestCopies);
            }
            String unavailable = withoutCopy == 0
                    ? "the fewest is " + fewestCopies
                    : "%.0f%% have no complete copy that is up".formatted(Math.ceil(100 * withoutCopy));
            return "%.0f%% of tiles have too few copies for that; %s"
                    .formatted(Math.ceil(100 * belowCopyRule), unavailable);
        }
    }

    /** Counted in copies of the tile map's slots, which are its placement groups. */
    record Rebalancing(int copiesToMake, int copies) {
        String describe() {
            return copiesToMake == 0
                    ? "nothing to move"
                    : "%,d slots to copy, or %.1f%% of what is stored"
                            .formatted(copiesToMake, 100.0 * copiesToMake / copies);
        }
    }

    /** @param state "ok", "full" or "failed" */
    record DiskRow(String path, String state, long bytesStored, String fault) {
        static DiskRow of(DiskStatus disk) {
            String state = !disk.getFault().isEmpty() ? "failed" : disk.getFull() ? "full" : "ok";
            return new DiskRow(disk.getPath(), state, disk.getBytesStored(), disk.getFault());
        }
    }

    record NodeRow(
            String name,
            String site,
            @Nullable String rack,
            boolean voter,
            boolean idleSeat,
            boolean leader,
            double weight,
            String state,
            boolean absent,
            int slots,
            boolean up,
            boolean caughtUp,
            String waitsFor,
            long missingPieces,
            long bytesStored,
            boolean diskFull,
            String diskFault,
            List<DiskRow> disks,
            Repaired repaired,
            @Nullable Long scrubAgeSeconds,
            String vectorLoops) {
        static NodeRow of(NodeStatus node) {
            return new NodeRow(
                    node.getName(),
                    node.getSite(),
                    Strings.emptyToNull(node.getRack()),
                    node.getVoter(),
                    node.getHasIdleSeat(),
                    node.getLeader(),
                    node.getWeight(),
                    stateOf(node),
                    node.getAbsent(),
                    node.getSlots(),
                    node.getUp(),
                    node.getCaughtUp(),
                    node.getWaitsFor(),
                    node.getMissingPieces(),
                    node.getBytesStored(),
                    node.getDiskFull(),
                    node.getDiskFault(),
                    node.getDisksList().stream().map(DiskRow::of).toList(),
                    new Repaired(
                            node.getRepairedPieces(), node.getRepairBytesWithinSite(), node.getRepairBytesCrossSite()),
                    node.hasScrubAgeSeconds() ? node.getScrubAgeSeconds() : null,
                    nameOf(node.getVectorLoops()));
        }

        private static String nameOf(VectorLoopUse use) {
            return switch (use) {
                case VECTOR_LOOP_USE_NOT_NEEDED_YET -> "not_needed_yet";
                case VECTOR_LOOP_USE_WARMING_UP -> "warming_up";
                case VECTOR_LOOP_USE_IN_USE -> "in_use";
                case VECTOR_LOOP_USE_PARTLY_IN_USE -> "partly_in_use";
                case VECTOR_LOOP_USE_UNAVAILABLE -> "unavailable";
                case VECTOR_LOOP_USE_OFF -> "off";
                case VECTOR_LOOP_USE_UNKNOWN, UNRECOGNIZED -> "unknown";
            };
        }

        List<String> cells() {
            return List.of(
                    name,
                    rack == null ? site : site + ", " + rack,
                    voter ? "yes" : idleSeat ? "no: idle seat" : "",
                    BigDecimal.valueOf(weight).stripTrailingZeros().toPlainString(),
                    Integer.toString(slots),
                    health() + (state.equals("active") ? "" : ", " + state) + (diskFull ? ", DISK FULL" : ""),
                    up ? HumanFormat.bytes(bytesStored) : "");
        }

        private static String stateOf(NodeStatus node) {
            if (!node.getDraining()) {
                return "active";
            }
            return MembersClient.holdsNothing(node) ? "drained" : "draining";
        }

        private String health() {
            if (!up) {
                String healing = slots == 0 ? ", made up for" : ", being made up for";
                return (diskFault.isEmpty() ? "DOWN" : "DOWN, DISK FAILED") + (absent ? healing : "");
            }
            if (missingPieces > 0) {
                return "up, lacks %s (%,d copied so far)"
                        .formatted(HumanFormat.count(missingPieces, "piece"), repaired.pieces());
            }
            return caughtUp ? "up" : "up, catching up";
        }
    }

    record Status(
            long version,
            int nodesUp,
            int nodesDown,
            int disksFull,
            boolean fullyReplicated,
            boolean catalogAvailable,
            String survives,
            String promised,
            AtRisk atRisk,
            Rebalancing rebalancing,
            List<NodeRow> nodes) {
        static Status of(FederationStatus status) {
            List<NodeRow> nodes =
                    status.getNodesList().stream().map(NodeRow::of).toList();
            int up = (int) nodes.stream().filter(NodeRow::up).count();
            return new Status(
                    status.getVersion(),
                    up,
                    nodes.size() - up,
                    (int) nodes.stream().filter(NodeRow::diskFull).count(),
                    status.getFullyReplicated(),
                    status.getCatalogAvailable(),
                    status.getSurvives(),
                    status.getPromised(),
                    AtRisk.of(status.getRisk()),
                    new Rebalancing(status.getCopiesToMake(), status.getCopies()),
                    nodes);
        }

        /** Such as "in use on 3 nodes; not needed yet on 12 nodes". */
        private String describeVectorLoops() {
            return nodes.stream()
                    .filter(NodeRow::up)
                    .collect(Collectors.groupingBy(NodeRow::vectorLoops, TreeMap::new, Collectors.counting()))
                    .entrySet()
                    .stream()
                    .map(use -> use.getKey().replace('_', ' ') + " on " + HumanFormat.count(use.getValue(), "node"))
                    .collect(Collectors.joining("; "));
        }

        private String describeScrub() {
            List<NodeRow> up = nodes.stream().filter(NodeRow::up).toList();
            long unfinished =
                    up.stream().filter(node -> node.scrubAgeSeconds() == null).count();
            if (unfinished > 0) {
                return "no whole pass yet on " + HumanFormat.count(unfinished, "node");
            }
            long oldest = up.stream()
                    .mapToLong(node -> requireNonNull(node.scrubAgeSeconds()))
                    .max()
                    .orElse(0);
            return "every piece was read or written within "
                    + HumanFormat.count(Duration.ofSeconds(oldest).toDays() + 1, "day");
        }

        private String describeWaits() {
            return nodes.stream()
                    .filter(node -> !node.waitsFor().isEmpty())
                    .collect(Collectors.groupingBy(node -> node.waitsFor(), TreeMap::new, Collectors.toList()))
                    .values()
                    .stream()
                    .map(alike -> "%s does not vote yet. %s.%s\n\n"
                            .formatted(
                                    alike.getFirst().name(), alike.getFirst().waitsFor(), likewise(alike.size() - 1)))
                    .collect(Collectors.joining());
        }

        private static String likewise(int others) {
            return others == 0 ? "" : " The same holds for %s.".formatted(HumanFormat.count(others, "other node"));
        }

        private String describeDiskFaults() {
            return nodes.stream()
                    .filter(node -> !node.diskFault().isEmpty())
                    .map(node ->
                            "%s is out until its disk works again: %s.\n\n".formatted(node.name(), node.diskFault()))
                    .collect(Collectors.joining());
        }

        private String describeLostDisks() {
            return nodes.stream()
                    .flatMap(node -> node.disks().stream()
                            .filter(disk -> !disk.fault().isEmpty())
                            .map(disk -> "%s does without its FAILED DISK %s: %s.\n\n"
                                    .formatted(node.name(), disk.path(), disk.fault())))
                    .collect(Collectors.joining());
        }

        private String describeNodes() {
            String full = disksFull == 0 ? "" : "; %d with a FULL DISK, which takes no more data".formatted(disksFull);
            return nodesUp + " up, " + nodesDown + " down" + full;
        }

        String describe() {
            List<List<String>> rows =
                    new ArrayList<>(List.of(List.of("NODE", "SITE", "VOTER", "WEIGHT", "SLOTS", "STATE", "STORED")));
            nodes.forEach(node -> rows.add(node.cells()));
            return HumanFormat.table(rows) + "\n\n"
                    + describeDiskFaults() + describeLostDisks() + describeWaits()
                    + HumanFormat.table(List.of(
                            List.of("version", version + (catalogAvailable ? "" : UNAVAILABLE)),
                            List.of("nodes", describeNodes()),
                            List.of("fully replicated", fullyReplicated ? "yes" : "no"),
                            List.of("survives now", survives),
                            List.of("promised", promised),
                            List.of("at risk", atRisk.describe()),
                            List.of("rebalancing", rebalancing.describe()),
                            List.of("scrub", describeScrub()),
                            List.of("vector loops", describeVectorLoops())));
        }
    }

    @Override
    public void run() {
        Status status = Status.of(request("Asking the nodes", (client, _) -> client.status()));
        if (!check || (status.catalogAvailable() && status.fullyReplicated())) {
            terminal().answer(status, status::describe);
        } else if (status.catalogAvailable()) {
            String message = "The federation is not fully replicated. Nodes: %s.".formatted(status.describeNodes());
            exitStatus = terminal().failInPart(status, status::describe, ErrorCode.TOO_FEW_COPIES, message);
        } else {
            exitStatus = terminal()
                    .failInPart(status, status::describe, ErrorCode.CATALOG_UNAVAILABLE, "The catalog does not work.");
        }
    }

    @Override
    public int getExitCode() {
        return exitStatus;
    }
}

package org.trixel.cli.job;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.JobText;
import org.trixel.protocol.v1.Explanation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * {@code trixel explain}: has a coordinator plan a job without running it, and prints the estimated tiles, cells and
 * bytes, and whether the job would be refused for its size.
 */
@Command(name = "explain", description = "Estimates a job's tiles, nodes, cells and bytes without running it.")
public final class ExplainCommand extends ClientCommand {
    @Mixin
    JobOptions job;

    record Bytes(long result, long halo, long crossSite) {}

    /** @param refusal why the job would be refused for its size; null if it would run */
    record Plan(
            long snapshot,
            @Nullable String snapshotId,
            long tiles,
            List<String> nodes,
            long cells,
            int chunks,
            Bytes bytes,
            @Nullable String refusal) {
        static Plan of(Explanation plan) {
            return new Plan(
                    plan.getSnapshot(),
                    Strings.emptyToNull(plan.getSnapshotId()),
                    plan.getTiles(),
                    plan.getNodesList(),
                    plan.getCells(),
                    plan.getChunks(),
                    new Bytes(plan.getResultBytes(), plan.getHaloBytes(), plan.getCrossSiteBytes()),
                    plan.getRefusal().isEmpty() ? null : plan.getRefusal());
        }

        String describe() {
            return HumanFormat.table(List.of(
                    List.of("snapshot", requireNonNullElse(snapshotId, Long.toString(snapshot))),
                    List.of("tiles", HumanFormat.count(tiles)),
                    List.of("nodes", nodes.isEmpty() ? "none" : String.join(", ", nodes)),
                    List.of("driving cells", "about " + HumanFormat.count(cells)),
                    List.of("result", HumanFormat.bytes(bytes.result()) + " in " + HumanFormat.count(chunks, "part")),
                    List.of("halo exchange", "about " + HumanFormat.bytes(bytes.halo())),
                    List.of("between sites", "about " + HumanFormat.bytes(bytes.crossSite())),
                    List.of("would run", refusal == null ? "yes" : "NO: " + refusal)));
        }
    }

    @Override
    public void run() {
        JobText text = job.read();
        Plan plan = Plan.of(request("Planning", (client, _) -> client.explain(text, job.snapshot())));
        terminal().answer(plan, plan::describe);
    }
}

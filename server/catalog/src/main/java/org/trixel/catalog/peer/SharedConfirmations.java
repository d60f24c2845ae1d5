package org.trixel.catalog.peer;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.CostClass;
import org.trixel.catalog.v1.Proposal;

/**
 * Group commit on the leader: the job confirmations and read barriers of the whole federation share one log entry for
 * each tick. An entry costs the leader some fifty messages, and every node a call, however many jobs it has. The entry
 * names the proposals that it stands for, so each writer still takes its outcome from its own replica. It is made after
 * they have all arrived, so no snapshot is older than its job. The measurements are in
 * journal/decisions/shared-confirmations.md.
 */
public final class SharedConfirmations {

    /** With {@link #MAX_BYTES}, it keeps a shared entry within the smallest cost class. */
    static final int MAX_PROPOSALS = 128;

    static final int MAX_BYTES = 64 << 10;

    private static final Duration MAX_TICK = Duration.ofMillis(150);

    /** Where a commit is quick, as with few voters at one site, so is the tick. */
    private static final int COMMITS_A_TICK = 6;

    private SharedConfirmations() {}

    /** A renewal goes alone, since it counts for nothing in an entry that repeats its job's confirmation. */
    public static boolean canShare(Proposal proposal) {
        return isSmallAnd(
                proposal,
                command -> command.hasConfirm() && command.getConfirm().getRenewedCount() == 0);
    }

    static boolean isSmallAnd(Proposal proposal, Predicate<Command> isOfTheKind) {
        return proposal.getCostClass() == CostClass.SMALL
                && !proposal.getGzipped()
                && proposal.getCommand().size() <= MAX_BYTES
                && ProposalCodec.isKnown(proposal)
                && commandIn(proposal).filter(isOfTheKind).isPresent();
    }

    /** @param proposals a single one of any kind, or several that {@link #canShare} */
    public static Proposal merge(List<Proposal> proposals) {
        return merge(proposals, (shared, one) -> shared.getConfirmBuilder().mergeFrom(one.getConfirm()));
    }

    static Proposal merge(List<Proposal> proposals, BiConsumer<Command.Builder, Command> add) {
        if (proposals.size() == 1) {
            return proposals.getFirst();
        }
        Command.Builder command = Command.newBuilder();
        Proposal.Builder merged = Proposal.newBuilder()
                .setId(ByteString.copyFromUtf8(UUID.randomUUID().toString()))
                .setCostClass(CostClass.SMALL);
        for (Proposal proposal : proposals) {
            add.accept(command, commandIn(proposal).orElseThrow());
            merged.addMergedIds(proposal.getId());
        }
        return merged.setCommand(command.build().toByteString()).build();
    }

    /**
     * How long the next entry waits for company. A writer that has the catalog to itself never waits.
     *
     * @param commitTime of the last entry
     * @param hadCompany whether that was shared, or others arrived while it was under way
     */
    static Duration restAfter(Duration commitTime, boolean hadCompany) {
        Duration tick = Comparators.min(commitTime.multipliedBy(COMMITS_A_TICK), MAX_TICK);
        return hadCompany ? Comparators.max(tick.minus(commitTime), Duration.ZERO) : Duration.ZERO;
    }

    private static Optional<Command> commandIn(Proposal proposal) {
        try {
            return Optional.of(Command.parseFrom(proposal.getCommand()));
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }
}

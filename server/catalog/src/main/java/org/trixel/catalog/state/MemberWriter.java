package org.trixel.catalog.state;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.state.commands.MemberCommands;
import org.trixel.catalog.state.tables.MemberRegistry;
import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.v1.HealingSettings;

/**
 * The writes that change the {@link MemberRegistry}: a node joins, changes its weight, begins to drain, or leaves.
 * {@link MemberCommands} applies them, and they behave as the writes of {@code Catalog} do. Thread-safe.
 */
public final class MemberWriter {
    private static final HealingSettings DEFAULT_HEALING = HealingSettings.newBuilder()
            .setEnabled(true)
            .setReplaceAfterMillis(Duration.ofMinutes(30).toMillis())
            .build();

    private final Supplier<MemberRegistry> registry;
    private final Supplier<HealingSettings> givenHealing;
    private final CommandLog log;

    MemberWriter(Supplier<MemberRegistry> registry, Supplier<HealingSettings> givenHealing, CommandLog log) {
        this.givenHealing = givenHealing;
        this.registry = registry;
        this.log = log;
    }

    /** Refuses a name or an address that another node has ({@code BAD_ARGUMENT}). */
    public void join(Member newcomer, double weight, Duration timeout) {
        join(newcomer, new MemberSettings(weight, false), List.of(), timeout);
    }

    /** @param removed the members whose addresses are free, since their removal is signed */
    public void join(Member newcomer, MemberSettings settings, List<String> removed, Duration timeout) {
        Command.Join.Builder join =
                Command.Join.newBuilder().addAllRemoved(removed).setMember(MemberRegistry.encode(newcomer, settings));
        Author.Builder author = Author.newBuilder()
                .setUser(UserNames.AUTHORITY)
                .setTimeMillis(System.currentTimeMillis())
                .setAction("member join")
                .setTarget(newcomer.name());
        var _ = Authorship.as(
                author.build(),
                () -> log.write(Command.newBuilder().setJoin(join).build(), timeout));
    }

    /**
     * Changes all of them or none. Refuses a drain that would leave too few for the copy rule ({@code BAD_ARGUMENT}).
     */
    public void updateMembers(Collection<Member> members, UnaryOperator<MemberSettings> change, Duration timeout) {
        while (!updateMembersIfStillAt(registryIndex(), members, change, timeout)) {
            TrixelException.throwIfInterrupted();
        }
    }

    /** Likewise, but does nothing and returns false if the registry has changed since it had that index. */
    public boolean updateMembersIfStillAt(
            long registryIndex, Collection<Member> members, UnaryOperator<MemberSettings> change, Duration timeout) {
        MemberRegistry seen = registry.get();
        // If it has moved on, only the log can tell whether this very request did that.
        if (seen.index() < registryIndex) {
            return false;
        }
        Command.UpdateMembers.Builder updateMembers =
                Command.UpdateMembers.newBuilder().setRegistryIndex(registryIndex);
        for (Member member : members) {
            updateMembers.addMembers(
                    MemberRegistry.encode(member, change.apply(seen.federation().settingsOf(member))));
        }
        return log.write(Command.newBuilder().setUpdateMembers(updateMembers).build(), timeout)
                != MemberCommands.OUTDATED;
    }

    /** Of the log entry that changed the registry last. */
    public long registryIndex() {
        return registry.get().index();
    }

    /**
     * Removes all of them or none. Refuses unless they are drained ({@code BAD_ARGUMENT}), and the proofs show that
     * every slot meets the copy rule ({@code TOO_FEW_COPIES}).
     */
    public void leave(Collection<Member> members, ProofSet proofs, Duration timeout) {
        Command.Leave.Builder leave = Command.Leave.newBuilder()
                .addAllNodes(members.stream().map(Member::name).toList())
                .setProofs(proofs);
        log.write(Command.newBuilder().setLeave(leave).build(), timeout);
    }

    /** Puts the {@link SeatPlan#next} plan in force, if it is met. */
    public void adoptSeatPlan(Duration timeout) {
        log.write(
                Command.newBuilder()
                        .setAdoptSeatPlan(Command.AdoptSeatPlan.getDefaultInstance())
                        .build(),
                timeout);
    }

    /** The settings by which members come to be absent, as this replica has them. */
    public HealingSettings healing() {
        return DEFAULT_HEALING.toBuilder().mergeFrom(givenHealing.get()).build();
    }

    public void setHealing(HealingSettings change, Duration timeout) {
        log.write(Command.newBuilder().setConfigureHealing(change).build(), timeout);
    }
}

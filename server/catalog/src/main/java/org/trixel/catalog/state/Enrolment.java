package org.trixel.catalog.state;

import java.time.Duration;
import java.util.Collection;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.trixel.catalog.state.commands.RollRules;
import org.trixel.catalog.state.tables.Roll;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.Standing;

/** The writes that change who the members are. They behave as those of {@link Catalog} do. Thread-safe. */
public final class Enrolment {
    private final Supplier<Roll> roll;
    private final Custody.Log log;

    Enrolment(Supplier<Roll> roll, Custody.Log log) {
        this.roll = roll;
        this.log = log;
    }

    /** Refuses a name or an address that another node has ({@code BAD_ARGUMENT}). */
    public void join(Member newcomer, double weight, Duration timeout) {
        Command.Join.Builder join =
                Command.Join.newBuilder().setMember(Roll.encode(newcomer, new Standing(weight, false)));
        log.write(Command.newBuilder().setJoin(join).build(), timeout);
    }

    /** Changes all of them or none. Refuses a drain that would leave too few for the copy rule ({@code BAD_ARGUMENT}). */
    public void restand(Collection<Member> members, UnaryOperator<Standing> change, Duration timeout) {
        Command.Restand.Builder restand;
        do {
            Roll seen = roll.get();
            restand = Command.Restand.newBuilder().setRollIndex(seen.index());
            for (Member member : members) {
                restand.addMembers(
                        Roll.encode(member, change.apply(seen.federation().standing(member))));
            }
        } while (log.write(Command.newBuilder().setRestand(restand).build(), timeout) == RollRules.OUTDATED);
    }

    /**
     * Removes all of them or none. Refuses unless they are drained ({@code BAD_ARGUMENT}), and the proofs show that every
     * slot meets the copy rule ({@code TOO_FEW_COPIES}).
     */
    public void leave(Collection<Member> members, ProofSet proofs, Duration timeout) {
        Command.Leave.Builder leave = Command.Leave.newBuilder()
                .addAllNodes(members.stream().map(Member::name).toList())
                .setProofs(proofs);
        log.write(Command.newBuilder().setLeave(leave).build(), timeout);
    }

    /** Puts the {@link SeatPlan#next} plan in force, if it is met. */
    public void settle(Duration timeout) {
        log.write(
                Command.newBuilder()
                        .setSettle(Command.Settle.getDefaultInstance())
                        .build(),
                timeout);
    }
}

package org.trixel.catalog.peer;

import java.util.List;
import org.trixel.catalog.state.limits.CommandLimits;
import org.trixel.catalog.v1.Proposal;
import org.trixel.model.federation.Federation;

/**
 * Group commit on the leader for the registrations of nodes that start together, as {@link SharedConfirmations} is for
 * jobs. An entry for each would keep a leader that has just started itself busy for a minute.
 */
final class SharedRegistrations {
    private SharedRegistrations() {}

    /** One that the log may refuse goes alone, since an entry is refused as a whole. */
    static boolean canShare(Proposal proposal, Federation federation) {
        return SharedConfirmations.isSmallAnd(
                proposal,
                command -> command.getSerializedSize() <= CommandLimits.MAX_SMALL_COMMAND_BYTES
                        && !command.getRegister().getDisk().isEmpty()
                        && federation.find(command.getRegister().getNode()).isPresent());
    }

    static Proposal merge(List<Proposal> proposals) {
        return SharedConfirmations.merge(
                proposals, (shared, one) -> shared.getRegisterAllBuilder().addStarts(one.getRegister()));
    }
}

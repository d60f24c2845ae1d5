package org.trixel.catalog.raft;

import org.trixel.catalog.v1.VoterState;

/**
 * What is known of a seat's log as Ratis starts on it.
 *
 * @param state as it is on the disk
 * @param acknowledged the index up to which peers remember this seat to hold the log
 * @param floor see {@link VoteFloor}; {@link VoterStates#EMPTY} if the disk is proven
 */
public record VoterStart(VoterState state, long acknowledged, VoterState floor) {
    /** For a seat that has never run. */
    public static final VoterStart FRESH = new VoterStart(VoterStates.EMPTY, -1, VoterStates.EMPTY);
}

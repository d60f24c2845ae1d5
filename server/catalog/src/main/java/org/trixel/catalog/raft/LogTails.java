package org.trixel.catalog.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import java.util.function.LongFunction;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.LogTail;
import org.trixel.catalog.v1.Proposal;

/** A voter's part in a quorum read: it finds the last entry of its log that may change more than the records of jobs. */
public final class LogTails {
    /** A voter whose replica is further behind would only hold a reader up. */
    private static final int MAX_ENTRIES_READ = 256;

    private static final int MAX_BYTES_PARSED = 128 << 10;

    private LogTails() {}

    /**
     * Entries that are not known to be committed count too, since the leader may have acknowledged them.
     *
     * @param log gives nothing for an entry that has just been purged or overruled, and then neither does this
     */
    public static Optional<LogTail.Builder> of(
            CatalogReplica replica, long lastIndex, LongFunction<Optional<Entry>> log) {
        // In this order, so that the last change covers all that the loop leaves out.
        long applied = replica.index();
        LogTail.Builder tail = replica.lastChange().asTail().setLastIndex(Math.max(applied, lastIndex));
        for (long index = lastIndex; index > applied; index--) {
            Optional<Entry> entry = lastIndex - index < MAX_ENTRIES_READ ? log.apply(index) : Optional.empty();
            if (entry.isEmpty()) {
                return Optional.empty();
            }
            if (entry.get().hasProposal() && !isOfJobs(entry.get().getProposal())) {
                return Optional.of(tail.setTerm(entry.get().getTerm()).setIndex(index));
            }
        }
        return Optional.of(tail);
    }

    private static boolean isOfJobs(Proposal proposal) {
        try {
            return !proposal.getGzipped()
                    && proposal.getCommand().size() <= MAX_BYTES_PARSED
                    && Command.parseFrom(proposal.getCommand()).hasConfirm();
        } catch (InvalidProtocolBufferException _) {
            return false;
        }
    }
}

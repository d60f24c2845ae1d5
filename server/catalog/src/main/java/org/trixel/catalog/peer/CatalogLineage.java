package org.trixel.catalog.peer;

import java.util.Comparator;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Recovery;

/**
 * How the catalogs of one federation follow each other. A recovery replaces the bootstrap record, and so the Raft group:
 * nodes of the old and the new one neither vote with nor fetch from each other. But the log goes on, with one
 * <i>founding entry</i> after the last that was kept.
 */
public final class CatalogLineage {
    /** The clock only decides between two recoveries that had no node in common. */
    static final Comparator<Recovery> ORDER =
            Comparator.comparingLong(Recovery::getNumber).thenComparingLong(Recovery::getTimeMillis);

    private CatalogLineage() {}

    /** The id of the federation's first bootstrap, which no recovery changes. Empty before that. */
    public static String origin(Bootstrap bootstrap) {
        return bootstrap.hasRecovery() ? bootstrap.getRecovery().getOrigin() : bootstrap.getId();
    }

    public static boolean supersedes(Bootstrap later, Bootstrap earlier) {
        return origin(later).equals(origin(earlier)) && ORDER.compare(later.getRecovery(), earlier.getRecovery()) > 0;
    }

    /**
     * Every node derives the same entry. Its term is beyond any that an earlier group can reach, so that logs compare by
     * term and index across recoveries too.
     */
    public static Entry foundingEntry(Bootstrap recovered) {
        Recovery recovery = recovered.getRecovery();
        Entry.Builder founding = Entry.newBuilder()
                .setTerm(recovery.getNumber() << Integer.SIZE)
                .setIndex(recovery.getKeptIndex() + 1)
                .addAllSeats(recovered.getSeatsList())
                .setRecovery(recovery.getNumber())
                .setVersionLeap(recovery.getVersionLeap())
                .setClockVersion(recovery.getClockVersion());
        if (recovery.hasFoundersJoin()) {
            founding.setProposal(recovery.getFoundersJoin());
        }
        return founding.build();
    }
}

package org.trixel.catalog.state;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.Optional;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.Proposal;
import org.trixel.model.federation.Feature;

/**
 * A hash chain through the log's entries. A replica's <i>history</i> is the hash of all the entries that it has applied,
 * so two replicas at one index have the same history only if they took the same entries. Raft sees to that as long as
 * no voter forgets. This is the second defence, for when one has.
 *
 * <p>From format 7 on, the hash also covers the rows that each entry wrote. So a replica that applies an entry otherwise
 * than its leader did stops as soon as an entry shows the leader's history.
 */
final class HistoryChain {

    private final KeyValueStore store;
    private final RecentEntries recent;

    HistoryChain(KeyValueStore store, RecentEntries recent) {
        this.store = store;
        this.recent = recent;
    }

    /** The history after an entry that leads to this head, and writes these rows. */
    static long next(long history, Entry entry, Head after, PendingWrites rows) {
        long withEntry = next(history, entry);
        if (!Feature.HISTORY_OF_EFFECTS.isIn(after.getFormat())) {
            return withEntry;
        }
        // A sum, so that the order in which a release writes the rows is no part of the format.
        long effects = rows.list().stream().mapToLong(HistoryChain::hashOf).sum();
        return Hashing.sipHash24()
                .newHasher()
                .putLong(withEntry)
                .putLong(effects)
                .putLong(fingerprint(PendingWrites.bytesOf(after)))
                .hash()
                .asLong();
    }

    private static long hashOf(PendingWrites.Change row) {
        byte[] value = row.value();
        // A release may reword a refusal.
        boolean countsValue = !row.key().toByteString().startsWith(CatalogTable.REFUSALS.key.toByteString());
        return Hashing.sipHash24()
                .newHasher()
                .putLong(value == null ? 0 : countsValue ? fingerprint(value) : 1)
                .putBytes(row.key().toByteString().asReadOnlyByteBuffer())
                .hash()
                .asLong();
    }

    private static long fingerprint(byte[] bytes) {
        return Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
    }

    /**
     * A proposal's id is random, so it stands for the command. A founding entry has no proposal, and its version stands for
     * it: a replica that went on with another, such as one whose code knows no such field, has another history.
     */
    private static long next(long history, Entry entry) {
        return Hashing.sipHash24()
                .newHasher()
                .putLong(history)
                .putLong(entry.getTerm())
                .putLong(entry.getIndex())
                .putLong(
                        entry.getRecovery() > 0
                                ? entry.getClockVersion()
                                : entry.getProposal().getTimeMillis())
                .putBytes(entry.getProposal().getId().asReadOnlyByteBuffer())
                .hash()
                .asLong();
    }

    /** Keeps each version's history for good, so that replicas can be compared however far apart they are. */
    static void keep(PendingWrites pendingWrites, Head before, Head after) {
        if (after.getVersion() != before.getVersion()) {
            pendingWrites.put(
                    CatalogTable.VERSION_HISTORIES.key.and(after.getVersion()), Longs.toByteArray(after.getHistory()));
        }
    }

    Optional<Long> ofVersion(long version) {
        return store.get(CatalogTable.VERSION_HISTORIES.key.and(version)).map(Longs::fromByteArray);
    }

    /** Whether the next entry, or an earlier one, is from another history than the replica's, as far as that is kept. */
    boolean contradicts(Head head, Entry entry) {
        if (entry.getIndex() <= head.getIndex()) {
            return recent.at(entry.getIndex())
                    .filter(own -> !follows(own.getHistoryBefore(), entry) || next(0, own) != next(0, entry))
                    .isPresent();
        }
        Proposal proposal = entry.getProposal();
        return !follows(head.getHistory(), entry)
                || (proposal.hasLeaderHistory()
                        && historyAt(head, proposal.getLeaderIndex())
                                .filter(own -> own != proposal.getLeaderHistory())
                                .isPresent());
    }

    /** An entry that comes through Raft does not say what it follows. */
    private static boolean follows(long history, Entry entry) {
        return !entry.hasHistoryBefore() || entry.getHistoryBefore() == history;
    }

    Optional<Long> historyAt(Head head, long index) {
        return index == head.getIndex()
                ? Optional.of(head.getHistory())
                : recent.at(index + 1).map(Entry::getHistoryBefore);
    }
}

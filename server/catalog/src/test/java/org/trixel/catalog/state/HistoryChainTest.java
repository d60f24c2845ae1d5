package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;

/** Two replicas that share their first entries, and then have another ingest each as version 1, in the same term. */
@SuppressWarnings("NullAway.Init") // By fork.
class HistoryChainTest {
    @TempDir
    Path folder;

    private TestLog real;
    private CatalogReplica forked;
    private Head atFork;

    @BeforeEach
    void fork() {
        real = new TestLog(folder.resolve("real"));
        forked = new CatalogReplica(folder.resolve("forked"), real.federation, 100, () -> {});
        real.entries.forEach(forked::apply);
        try (TestLog other = new TestLog(folder.resolve("other"))) {
            other.commit(Samples.steps(other.view, 7));
            forked.apply(other.entries.getLast());
        }
        atFork = forked.head();
        real.commit(Samples.steps(real.view, 0));
    }

    @AfterEach
    void close() {
        forked.close();
        real.close();
    }

    @Test
    void anEntryThatDiffersFromOneThatWasAppliedIsNotSkipped() {
        assertStopsAt(real.entries.getLast());
    }

    @Test
    void aPeersEntryThatFollowsAnotherHistoryIsNotApplied() {
        real.commit(Samples.steps(real.view, 1));
        assertStopsAt(real.replica.entriesAfter(forked.index()).getFirst());
    }

    @Test
    void anEntryFromALeaderWithAnotherHistoryIsNotApplied() {
        Head leader = real.replica.head();
        real.commit(Samples.steps(real.view, 1));
        Entry.Builder entry = real.entries.getLast().toBuilder();
        entry.getProposalBuilder().setLeaderIndex(leader.getIndex()).setLeaderHistory(leader.getHistory());
        assertStopsAt(entry.build());
    }

    /** Older code knows no such field, and goes on with other version numbers. */
    @Test
    void aReplicaThatTookARecoveryWithoutItsVersionStopsAtTheNextEntry() {
        try (CatalogReplica older = new CatalogReplica(folder.resolve("older"), real.federation, 100, () -> {})) {
            real.entries.forEach(older::apply);
            Entry.Builder founding = Entry.newBuilder()
                    .setTerm(++real.term)
                    .setIndex(older.index() + 1)
                    .setRecovery(1);
            older.apply(founding.build());
            real.replica.apply(founding.setClockVersion(180_000_000_000_000L).build());
            real.commit(Samples.steps(real.view, 1));

            assertThatThrownBy(() ->
                            older.apply(real.replica.entriesAfter(older.index()).getFirst()))
                    .hasMessageContaining("another history");
        }
    }

    @Test
    void theSameEntriesMayComeAgainByAnyWay() {
        List<Entry> kept = real.replica.entriesAfter(-1);
        kept.forEach(real.replica::apply);
        real.entries.forEach(real.replica::apply);
        real.replica.checkNotCorrupt();
    }

    private void assertStopsAt(Entry entry) {
        assertThatThrownBy(() -> forked.apply(entry)).hasMessageContaining("another history");
        assertThatThrownBy(forked::checkNotCorrupt).hasMessageContaining("another history");
        assertThat(forked.head()).isEqualTo(atFork);
    }
}

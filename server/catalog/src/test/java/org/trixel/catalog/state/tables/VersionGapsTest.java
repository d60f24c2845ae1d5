package org.trixel.catalog.state.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.model.result.SnapshotName;

/** Recoveries that know nothing of each other give no version twice. */
class VersionGapsTest {
    private static final Instant NOON = Instant.parse("2027-01-06T12:00:00Z");
    private static final long BACKED_UP = 17;

    @Test
    void aRecoveryAtTheSameTimeOfALaterDayIsAboveAllThatTheFirstCanHaveGiven() {
        long first = nextVersion(BACKED_UP, 1, NOON);

        assertThat(nextVersion(BACKED_UP, 1, NOON.plus(Duration.ofDays(1)))).isGreaterThan(first + 1_000_000_000);
    }

    @Test
    void aRecoveryFromAnOldBackupIsAboveSeveralThatCameAfterIt() {
        long version = BACKED_UP;
        for (int number = 1; number <= 100; number++) {
            version = nextVersion(version, number, NOON.plusSeconds(60L * number));
        }

        assertThat(nextVersion(BACKED_UP, 1, NOON.plusSeconds(60L * 101)))
                .isGreaterThan(version)
                .isLessThan(1L << 48);
    }

    @Test
    void versionsLeapForwardThoughTheClockIsBehind() {
        long kept = nextVersion(BACKED_UP, 1, NOON);

        assertThat(nextVersion(kept, 2, NOON.minus(Duration.ofDays(400)))).isGreaterThan(kept + 1_000_000);
        assertThat(nextVersion(kept, 2, NOON.plusMillis(1))).isGreaterThan(kept + 1_000_000);
    }

    @Test
    void twoRecoveriesFromOneBackupShareNoFullNameThoughTheClockIsSetBackToTheMillisecond(@TempDir Path folder) {
        try (TestLog backup = new TestLog(folder.resolve("backup"))) {
            long kept = backup.commit(Samples.steps(backup.view, 0));
            List<SnapshotName> names = new ArrayList<>();
            for (int hour = 1; hour <= 2; hour++) {
                try (var restored =
                        new CatalogReplica(folder.resolve("copy" + hour), backup.federation, 100, () -> {})) {
                    backup.replica.entriesAfter(-1).forEach(restored::apply);
                    restored.apply(
                            founding(1, NOON).setIndex(restored.index() + 1).build());
                    Command commit = Command.newBuilder()
                            .setCommit(Samples.steps(restored.view(), hour))
                            .build();
                    restored.apply(Entry.newBuilder()
                            .setIndex(restored.index() + 1)
                            .setProposal(ProposalCodec.pack(commit))
                            .build());

                    assertThat(restored.view().snapshotId(kept)).isEqualTo(backup.view.snapshotId(kept));
                    names.add(SnapshotName.parse(
                            restored.view().snapshotId(restored.view().version())));
                }
            }
            assertThat(names)
                    .doesNotHaveDuplicates()
                    .extracting(SnapshotName::version)
                    .containsOnly(nextVersion(kept, 1, NOON));
        }
    }

    private static Entry.Builder founding(long recovery, Instant time) {
        return Entry.newBuilder()
                .setRecovery(recovery)
                .setVersionLeap(VersionGaps.leapOf(recovery, time.toEpochMilli()))
                .setClockVersion(VersionGaps.clockVersionAt(time.toEpochMilli()));
    }

    private static long nextVersion(long kept, long recovery, Instant time) {
        Head.Builder head = Head.newBuilder().setVersion(kept);
        VersionGaps.open(head, founding(recovery, time).build());
        return VersionGaps.after(head, kept);
    }
}

package org.trixel.catalog.state.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.testing.KnownBug;

/** Recoveries that know nothing of each other give no version twice (B85). */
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
    void aRecoveryFromOneBackupShouldShareNoVersionThoughTheClockIsSetBackToTheMillisecond() {
        long first = nextVersion(BACKED_UP, 1, NOON);

        KnownBug.breaks("The rest of B85", "no version is given twice", nextVersion(BACKED_UP, 1, NOON) != first);
    }

    private static long nextVersion(long kept, long recovery, Instant time) {
        Head.Builder head = Head.newBuilder().setVersion(kept);
        VersionGaps.open(
                head,
                Entry.newBuilder()
                        .setRecovery(recovery)
                        .setVersionLeap(VersionGaps.leapOf(recovery, time.toEpochMilli()))
                        .setClockVersion(VersionGaps.clockVersionAt(time.toEpochMilli()))
                        .build());
        return VersionGaps.after(head, kept);
    }
}

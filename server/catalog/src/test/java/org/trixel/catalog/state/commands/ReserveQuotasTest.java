package org.trixel.catalog.state.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.Samples.deleteHours;
import static org.trixel.catalog.Samples.steps;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.RetentionRegistry;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.ModelWire;

class ReserveQuotasTest {
    private static final long RESERVE_BYTES = 256 << 10;
    private static final int MORE_THAN_FIT = 100;

    @TempDir
    Path folder;

    private TestLog log;
    private RetentionRegistry retentionRegistry;

    @BeforeEach
    void start() {
        log = new TestLog(folder);
        retentionRegistry = log.replica.retention((command, _) -> log.append(command.toBuilder()));
        log.replica.apply(Entry.newBuilder()
                .setTerm(log.term)
                .setIndex(log.replica.index() + 1)
                .addAllSeats(List.of("a1_disk", "a2_disk", "a3_disk"))
                .build());
    }

    @AfterEach
    void stop() {
        log.close();
    }

    @Test
    void oneFullDiskCostsNothingUnlessAnotherVoterLags() {
        report(true, "a1_disk");
        log.commit(steps(log.view, 0));

        log.append(Command.newBuilder()
                .setLagging(Command.LaggingSeats.newBuilder().addSeats("a2_disk")));
        assertRefused(ErrorCode.DISK_FULL, () -> log.commit(steps(log.view, 1)));

        report(false, "a1_disk");
        log.commit(steps(log.view, 1));
    }

    @Test
    void aRepeatOfACommitLearnsItsVersionThoughTheDisksHaveFilled() {
        var manifest = steps(log.view, 0);
        long version = log.commit(manifest);

        report(true, "a1_disk", "a2_disk");

        assertThat(log.commit(manifest)).isEqualTo(version);
    }

    @Test
    void aLargeJobIsLeftOutOfItsWriteAndASmallOneIsNot() {
        report(true, "a1_disk", "a2_disk");
        Command.Confirm.Builder confirm = Command.Confirm.newBuilder();
        confirm.addJobsBuilder().setRecord(Samples.job("large").toBuilder().setText("x".repeat(40_000)));
        confirm.addJobsBuilder().setRecord(Samples.job("small"));

        log.append(Command.newBuilder().setConfirm(confirm));

        assertThat(log.view.job(Samples.jobId("large"))).isEmpty();
        assertThat(log.view.job(Samples.jobId("small"))).isPresent();
    }

    @Test
    void smallJobsStopAtTheirQuotaAndGoOnAsOthersExpire() {
        report(true, "a1_disk", "a2_disk");
        long first = confirmMany("first");
        assertThat(first).isBetween(1L, MORE_THAN_FIT - 1L);
        log.delete(deleteHours(0, 1));

        for (Duration passed = Duration.ZERO; passed.toDays() < 2; passed = passed.plusMinutes(10)) {
            log.leaderMillis += Duration.ofMinutes(10).toMillis();
            retentionRegistry.collect(Duration.ZERO);
        }

        assertThat(confirmMany("again")).isEqualTo(first);
    }

    @Test
    void aFloodOfDeletesAndOfDropsOfNothingStopsNoJobAndNoRealDrop() {
        report(true, "a1_disk", "a2_disk");
        assertRefused(ErrorCode.DISK_FULL, () -> {
            for (int hour = 0; hour < MORE_THAN_FIT; hour++) {
                log.delete(deleteHours(hour, hour + 1));
            }
        });
        for (int tries = 0; tries < MORE_THAN_FIT; tries++) {
            assertThatThrownBy(() -> drop("absent")).isInstanceOf(TrixelException.class);
        }
        assertRefused(ErrorCode.DISK_FULL, () -> drop("absent"));

        assertThat(confirmMany("job")).isPositive();
        drop("rain");
    }

    @Test
    void oneFullDiskLimitsLongJobsButNoOrdinaryOnes() {
        report(true, "a1_disk");
        assertThat(confirmLong("first")).isTrue();
        report(false, "a2_disk");
        assertThat(confirmLong("second")).isFalse();
        assertThat(confirmMany("ordinary")).isEqualTo(MORE_THAN_FIT);

        report(false, "a1_disk");
        assertThat(confirmLong("third")).isTrue();
    }

    @Test
    void aWideningCanBeCancelledOnFullDisksButNotBegunOrCorrected() {
        Halo usable = log.view.dataset("rain").orElseThrow().halo();
        beginWidening(usable.union(new Halo(2_000_000_000, 0)));
        report(true, "a1_disk", "a2_disk");

        assertRefused(ErrorCode.DISK_FULL, () -> beginWidening(usable.union(new Halo(1_000_000_000, 0))));
        beginWidening(usable);
        assertThat(log.view.dataset("rain").orElseThrow().ingestHalo()).isEqualTo(usable);
        assertRefused(ErrorCode.DISK_FULL, () -> beginWidening(usable.union(new Halo(1_000_000_000, 0))));
    }

    private void beginWidening(Halo halo) {
        Dataset rain = log.view.dataset("rain").orElseThrow();
        log.append(Command.newBuilder()
                .setBeginWidening(Command.Widen.newBuilder()
                        .setDataset(rain.id().toString())
                        .setHalo(ModelWire.encode(halo))
                        .setIngestHalo(ModelWire.encode(rain.ingestHalo()))
                        .setCancelledWidenings(rain.cancelledWidenings())));
    }

    /** It takes over half of the quota. */
    private boolean confirmLong(String id) {
        Command.Confirm.Builder confirm = Command.Confirm.newBuilder();
        confirm.addJobsBuilder().setRecord(Samples.job(id).toBuilder().setText("x".repeat(10_000)));
        log.append(Command.newBuilder().setConfirm(confirm));
        return log.view.job(Samples.jobId(id)).isPresent();
    }

    private void drop(String name) {
        retentionRegistry.drop(UUID.randomUUID(), name, log.view.version(), Duration.ZERO);
    }

    private long confirmMany(String prefix) {
        String[] ids =
                IntStream.range(0, MORE_THAN_FIT).mapToObj(n -> prefix + n).toArray(String[]::new);
        log.confirm(ids);
        return Stream.of(ids)
                .filter(id -> log.view.job(Samples.jobId(id)).isPresent())
                .count();
    }

    private void report(boolean isFull, String... seats) {
        for (String seat : seats) {
            log.append(Command.newBuilder()
                    .setDiskReport(Command.DiskReport.newBuilder()
                            .setSeat(seat)
                            .setIsFull(isFull)
                            .setReserveBytes(RESERVE_BYTES)));
        }
    }
}

package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.RegionFileTable;
import org.trixel.catalog.v1.Command;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.JobRecord;

class SharedRegionsTest {
    private static final int LENGTH = 40_000;

    @TempDir
    Path folder;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3})
    void aFileIsStoredOnceAndForAsLongAsAnyJobNamesIt(int seed) {
        Random random = new Random(seed);
        try (TestLog log = new TestLog(folder)) {
            List<JobRecord> kept = new ArrayList<>();
            for (int entry = 0; entry < 100; entry++) {
                log.leaderMillis += Duration.ofMinutes(10).toMillis();
                for (int waits = random.nextInt(4) == 0 ? random.nextInt(160) : 0; waits > 0; waits--) {
                    passTime(log);
                }
                kept.removeIf(job -> !isKept(log, job));
                confirmSome(log, "entry" + entry, kept, random);
                for (JobRecord job : kept) {
                    assertThat(log.view.job(new JobId(job.getId())).orElseThrow().toBuilder()
                                    .setSnapshot(job.getSnapshot())
                                    .build()
                                    .equals(job))
                            .isTrue();
                }
                assertThat(log.replica.head().getBytesOfLargeJobs())
                        .isEqualTo(2L
                                * LENGTH
                                * kept.stream()
                                        .map(JobRecord::getRegions)
                                        .distinct()
                                        .count());
            }
            for (int waits = 0; waits < 200; waits++) {
                passTime(log);
            }
            assertThat(log.store.firstKey(CatalogTable.REGION_FILES.key)).isEmpty();
            assertThat(log.store.firstKey(CatalogTable.REGION_FILE_USES.key)).isEmpty();
            assertThat(log.replica.head().getBytesOfLargeJobs()).isZero();
        }
    }

    @Test
    void aFileOutlivesTheEntryThatForgetsItsLastJobIfThatBringsAnother() {
        try (TestLog log = new TestLog(folder)) {
            JobRecord first = job("first", 0);
            log.append(confirmation(first, true));
            int lifetime = 0;
            for (; isKept(log, first); lifetime++) {
                passTime(log);
            }
            JobRecord second = job("second", 0);
            log.append(confirmation(second, true));
            for (int waits = 1; waits < lifetime; waits++) {
                passTime(log);
            }
            assertThat(isKept(log, second)).isTrue();
            log.leaderMillis += Duration.ofMinutes(10).toMillis();
            JobRecord third = job("third", 0);
            log.append(confirmation(third, false));

            assertThat(isKept(log, second)).isFalse();
            assertThat(log.view.job(new JobId(third.getId())).map(JobRecord::getRegions))
                    .contains(third.getRegions());
        }
    }

    @Test
    void anEarlierFormatHasTheFileInEachRecord() {
        assertThat(RegionFileTable.withChecksum(job("job", 0), 6).getRegionsSha256())
                .isEmpty();
    }

    /** A job that leaves its file out is confirmed only if the file is there already. */
    private static void confirmSome(TestLog log, String name, List<JobRecord> kept, Random random) {
        Set<String> files =
                new HashSet<>(kept.stream().map(JobRecord::getRegions).toList());
        Command.Builder command = Command.newBuilder();
        List<JobRecord> taken = new ArrayList<>();
        List<JobRecord> leftOut = new ArrayList<>();
        for (int jobs = random.nextInt(1, 4); jobs > 0; jobs--) {
            JobRecord job = job(name + "-" + jobs, random.nextInt(3));
            boolean bringsFile = random.nextBoolean();
            command.mergeFrom(confirmation(job, bringsFile).build());
            if (bringsFile) {
                files.add(job.getRegions());
            }
            (files.contains(job.getRegions()) ? taken : leftOut).add(job);
        }
        log.append(command);
        assertThat(leftOut.stream().anyMatch(job -> isKept(log, job))).isFalse();
        kept.removeIf(job -> !isKept(log, job));
        kept.addAll(taken);
    }

    private static JobRecord job(String name, int file) {
        return Samples.job(name).toBuilder()
                .setRegions(Character.toString('à' + file).repeat(LENGTH))
                .build();
    }

    private static Command.Builder confirmation(JobRecord job, boolean bringsFile) {
        JobRecord.Builder sent = RegionFileTable.withChecksum(job, 7).toBuilder();
        Command.Builder command = Command.newBuilder();
        command.getConfirmBuilder().addJobsBuilder().setRecord(bringsFile ? sent : sent.clearRegions());
        return command;
    }

    private static boolean isKept(TestLog log, JobRecord job) {
        return log.store.get(CatalogTable.JOBS.key.and(new JobId(job.getId()))).isPresent();
    }

    private static void passTime(TestLog log) {
        log.leaderMillis += Duration.ofMinutes(10).toMillis();
        log.confirm();
    }
}

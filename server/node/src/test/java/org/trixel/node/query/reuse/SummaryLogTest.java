package org.trixel.node.query.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.compute.reuse.SummaryKeys;
import org.trixel.testing.RandomSearch;

class SummaryLogTest {
    private final AtomicLong limit = new AtomicLong(1 << 20);
    private final Path folder;

    SummaryLogTest(@TempDir Path parent) {
        folder = parent.resolve("summaries");
    }

    private SummaryLog open() {
        return new SummaryLog(folder, limit::get);
    }

    private static byte[] summaryOf(int number) {
        Random random = new Random(number);
        byte[] bytes = new byte[random.nextInt(1, 1000)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static void put(SummaryLog log, int from, int to) {
        IntStream.range(from, to).forEach(number -> log.putAll(Map.of(SummaryKeys.of(number), summaryOf(number))));
    }

    /** Checks those that it has, and counts them. */
    private static int count(SummaryLog log, int from, int to) {
        int found = 0;
        for (int number = from; number < to; number++) {
            for (byte[] summary : log.getAll(List.of(SummaryKeys.of(number))).values()) {
                assertThat(summary).isEqualTo(summaryOf(number));
                found++;
            }
        }
        return found;
    }

    @Test
    void summariesOutlastARestart() {
        put(open(), 0, 700);
        put(open(), 700, 1500);

        assertThat(count(open(), 0, 2000)).isEqualTo(1500);
    }

    @Test
    void itKeepsTheNewestAndThoseInUseWithinItsLimit() throws IOException {
        limit.set(100_000);
        for (int round = 0; round < 100; round++) {
            SummaryLog log = open();
            put(log, 20 * round, 20 * round + 20);
            assertThat(count(log, 0, 5)).isEqualTo(5);
        }

        assertThat(count(open(), 5, 1700)).isZero();
        assertThat(count(open(), 1900, 2000)).isEqualTo(100);
        assertThat(Files.size(folder.resolve("records"))).isLessThanOrEqualTo(100_000);
        assertThat(Files.size(folder.resolve("index"))).isLessThan(20_000);
    }

    @Test
    void itGivesSpaceBackWhenItsLimitFalls() {
        SummaryLog log = open();
        put(log, 0, 100);
        limit.set(0);
        log.trim();
        put(log, 100, 200);
        assertThat(folder.resolve("records")).isEmptyFile();
        assertThat(count(log, 0, 200)).isZero();

        limit.set(20_000);
        put(log, 0, 10);
        assertThat(count(log, 0, 10)).isEqualTo(10);
    }

    @Test
    void damageOnlyMakesSummariesAbsentUntilTheyArePutAgain() throws IOException {
        Random random = RandomSearch.random();
        SummaryLog log = open();
        for (int round = 0; round < RandomSearch.tries(60); round++) {
            put(log, 0, 100);
            assertThat(count(log, 0, 100)).isEqualTo(100);
            Path file = folder.resolve(random.nextBoolean() ? "records" : "index");
            byte[] bytes = Files.readAllBytes(file);
            switch (random.nextInt(4)) {
                case 0 -> random.nextBytes(bytes);
                case 1 -> random.ints(200, 0, bytes.length).forEach(at -> bytes[at] ^= (byte) (1 << at % 8));
                default -> {}
            }
            Files.write(
                    file, Arrays.copyOf(bytes, random.nextInt(4) == 0 ? random.nextInt(bytes.length) : bytes.length));
            if (random.nextInt(8) == 0) {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            log = random.nextBoolean() ? open() : log;
            var _ = count(log, 0, 100);
        }
    }

    @Test
    void aFolderThatCannotBeWrittenKeepsNothing() throws IOException {
        Files.writeString(folder, "in the way");
        SummaryLog log = open();
        put(log, 0, 3);

        assertThat(count(log, 0, 3)).isZero();
    }

    @Test
    void readersThatRaceWithWritersGetTheRightBytesOrNone() {
        limit.set(20_000);
        SummaryLog log = open();

        int found = IntStream.range(0, 2000)
                .parallel()
                .map(round -> {
                    put(log, round % 100, round % 100 + 2);
                    return count(log, round % 90, round % 90 + 10);
                })
                .sum();
        assertThat(found).isPositive();
    }
}

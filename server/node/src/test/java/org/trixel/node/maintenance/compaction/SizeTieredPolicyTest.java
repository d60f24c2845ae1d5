package org.trixel.node.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.model.dataset.Halo;
import org.trixel.node.data.HaloExchange;

class SizeTieredPolicyTest {
    private static final int MANY = 64;

    /** A bucket of four days, filled every hour, every five minutes and every minute. */
    @ParameterizedTest
    @CsvSource({"96, 1.67", "1152, 2.84", "5760, 3.5"})
    void aBucketThatFillsSteadilyIsRewrittenOnlyAFewTimes(int ingests, double mostTimes) {
        List<SizeTieredPolicy.Size> batches = new ArrayList<>();
        long written = 0;
        for (int ingest = 1; ingest <= ingests; ingest++) {
            batches.add(new SizeTieredPolicy.Size(1000, 10, 1));
            written += ingest % MANY == 0 ? compact(batches, false) : 0;
            assertThat(batches).hasSizeLessThan(MANY + 16);
        }
        written += compact(batches, true);

        assertThat(written / (1000.0 * ingests)).isLessThanOrEqualTo(mostTimes);
        assertThat(batches).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aLateCorrectionDoesNotHaveAWholeBucketRewritten() {
        SizeTieredPolicy.Size bucket = new SizeTieredPolicy.Size(96_000, 960, 96);
        SizeTieredPolicy.Size hour = new SizeTieredPolicy.Size(1000, 10, 1);

        assertThat(SizeTieredPolicy.compactions(
                        List.of(bucket, hour), size -> size, Long.MAX_VALUE, SizeTieredPolicy.Filling.QUIET))
                .isEmpty();
        assertThat(SizeTieredPolicy.compactions(
                        List.of(hour, bucket, hour), size -> size, Long.MAX_VALUE, SizeTieredPolicy.Filling.QUIET))
                .containsExactly(List.of(hour, hour));
    }

    @Test
    void compactionMakesNoPieceTooLargeAndComesToAnEnd() {
        List<SizeTieredPolicy.Size> batches =
                new ArrayList<>(Collections.nCopies(96, new SizeTieredPolicy.Size(1 << 20, 200_000, 1)));
        compact(batches, true);

        assertThat(batches).hasSize(3).allMatch(batch -> batch.largestPiece() <= 8 << 20);
        assertThat(compact(batches, true)).isZero();
    }

    @Test
    void compactionMakesNoSupplementTooLargeToGather() {
        List<SizeTieredPolicy.Size> batches =
                new ArrayList<>(Collections.nCopies(36, new SizeTieredPolicy.Size(9 << 20, 80_000, 1)));
        compact(batches, new Halo(2_000_000_000, 0), true);

        assertThat(batches).hasSize(12).allMatch(batch -> batch.bytes() < HaloExchange.MAX_SUPPLEMENT_BYTES);
    }

    private static long compact(List<SizeTieredPolicy.Size> batches, boolean isQuiet) {
        return compact(batches, Halo.NONE, isQuiet);
    }

    /** Returns the bytes written. The batches were cut with no halo. */
    private static long compact(List<SizeTieredPolicy.Size> batches, Halo ingestHalo, boolean isQuiet) {
        long maxBytes = SizeTieredPolicy.maxCompactedBytes(Halo.NONE, ingestHalo);
        long written = 0;
        for (List<SizeTieredPolicy.Size> merge : SizeTieredPolicy.compactions(
                batches,
                size -> size,
                maxBytes,
                isQuiet ? SizeTieredPolicy.Filling.QUIET : SizeTieredPolicy.Filling.BUSY)) {
            merge.forEach(batches::remove);
            batches.add(merge.stream().reduce(SizeTieredPolicy.Size::plus).orElseThrow());
            written += batches.getLast().bytes();
        }
        return written;
    }
}

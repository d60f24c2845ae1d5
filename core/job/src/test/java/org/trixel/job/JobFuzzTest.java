package org.trixel.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.SpaceGroups;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;

/**
 * Any text either makes a usable job or is refused. The ordinary suite replays the inputs in {@code JobFuzzTestInputs};
 * with {@code JAZZER_FUZZ=1} in the environment and {@code -Dtest=JobFuzzTest}, new ones are searched for.
 */
class JobFuzzTest {
    private static final String REGIONS_FOLLOW = "\n%%\n";

    @FuzzTest(maxDuration = "100s")
    void aJobIsUsableOrRefused(byte[] input) {
        String[] parts = new String(input, StandardCharsets.UTF_8).split(REGIONS_FOLLOW, 2);
        Job job;
        try {
            job = Fixtures.bind(parts[0], parts[parts.length - 1]);
            job.checkHalos();
        } catch (TrixelException e) {
            assertThat(e.code().isRefusal()).isTrue();
            return;
        }
        assertThat(job.layout(1).entries()).isNotEmpty();
        job.where()
                .ifPresent(where ->
                        assertThat(Double.isInfinite(where.evaluate(_ -> 1))).isFalse());
        List<Chunk> chunks = job.chunks(Tiling.DEFAULT);
        for (Chunk chunk : List.of(chunks.getFirst(), chunks.get(chunks.size() / 2), chunks.getLast())) {
            assertThat(job.chunk(chunk.toLongs())).isEqualTo(chunk);
            assertThat(chunk.box().south()).isLessThan(chunk.box().north());
            assertThat(Trixel.all(0)).anyMatch(chunk::mayTouch);
        }
        if (job.spaceGroups() instanceof SpaceGroups.Regions regions) {
            regions.forEachAt(
                    1_000_000,
                    1_000_000,
                    region -> assertThat(region).isLessThan(regions.names().size()));
        }
    }
}

package org.trixel.node.query.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.compute.ChunkMerge;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.group.Chunk;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;

class OpenBandsTest {
    private static final Schema SCHEMA = new Schema(
            new RectilinearGrid(new int[] {0, 1}, new int[] {0, 1}),
            Schema.Timing.INSTANTS,
            Calendar.STANDARD,
            List.of(new Variable("a", "", List.of())));

    @Test
    void aBandIsReleasedOnceAndOnlyAfterEveryLeafThatTouchesIt() {
        Job job = Job.bind(
                JobSpec.parse("from: d\ntime: [1970-01-01, 1970-01-02]\ngroup: {degrees: 1}\ncompute: {n: count(d.a)}"),
                "",
                name -> Optional.of(new Dataset(name, SCHEMA, Halo.DEFAULT, Map.of())));
        List<Chunk> bands = new ChunkMerge(job, job.chunks(Tiling.DEFAULT).getFirst()).bands(4096);
        List<Tile> left = new ArrayList<>();
        Trixel.all(2).forEach(trixel -> left.add(new Tile(trixel, Tiling.DEFAULT.bucketOf(0))));
        List<Chunk> released = new ArrayList<>();
        OpenBands open = new OpenBands(bands, ImmutableMultiset.copyOf(Trixel.all(2)), released::add);
        Random random = new Random(1);
        while (!left.isEmpty()) {
            Collections.shuffle(left, random);
            Tile tile = left.removeLast();
            if (left.isEmpty()) {
                assertThat(released).as("released early").isNotEmpty();
            }
            if (tile.trixel().level() == 2 && random.nextInt(4) == 0) {
                List<Tile> leaves = Trixel.all(3).stream()
                        .filter(tile.trixel()::contains)
                        .map(child -> new Tile(child, tile.period()))
                        .toList();
                left.addAll(leaves);
                open.replace(tile, leaves);
            } else {
                open.merged(List.of(tile));
            }
            assertThat(released).noneMatch(band -> left.stream().anyMatch(band::mayTouch));
        }
        assertThat(released).containsExactlyInAnyOrderElementsOf(bands);
    }
}

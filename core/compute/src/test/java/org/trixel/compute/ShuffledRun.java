package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.trixel.compute.reuse.LaneScans;
import org.trixel.compute.reuse.TileWork;
import org.trixel.compute.state.Carry;
import org.trixel.compute.task.Partial;
import org.trixel.compute.task.TileInput;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Grouping;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.tile.Tile;

/** Runs a job as nodes might: small chunks, tiles dealt out to scans at random, and partials merged in any order. */
final class ShuffledRun {
    private static final int GROUPS_PER_BLOCK = 777;

    interface Scans {
        ChunkScan start(Job job, Chunk chunk, byte[] query, boolean mayShareValues);
    }

    /** Stands between the scans of a chunk and its tiles. */
    interface Reuse {
        Function<Tile, TileWork> of(Job job, Chunk chunk);
    }

    private final Job job;
    private final Store store;
    private final Random random;
    private final Scans scans;
    private final Reuse reuse;
    private final Map<Answer.Group, List<Double>> groups = new HashMap<>();
    private final Map<String, Long> unmatched = new HashMap<>();
    private long cellsScanned;

    private ShuffledRun(Job job, Store store, Random random, Scans scans, Reuse reuse) {
        this.reuse = reuse;
        this.job = job;
        this.store = store;
        this.random = random;
        this.scans = scans;
    }

    static Answer run(Job job, Store store, Random random, Scans scans) {
        return run(job, store, random, scans, (_, _) -> _ -> new TileWork.Plain());
    }

    static Answer run(Job job, Store store, Random random, Scans scans, Reuse reuse) {
        ShuffledRun run = new ShuffledRun(job, store, random, scans, reuse);
        int groupsPerChunk = random.nextBoolean() ? job.groupsPerChunk() : 4000;
        new Grouping(
                        job.timeGroups(),
                        job.grouping().by(),
                        job.spaceGroups(),
                        job.region(),
                        groupsPerChunk,
                        job.grouping().stamps(),
                        job.grouping().restarts(),
                        /* mayCutSpaceFirst= */ true)
                .chunks(store.tiling())
                .forEach(run::compute);
        return Answer.of(job, run.groups, run.cellsScanned, run.unmatched);
    }

    private void compute(Chunk chunk) {
        try {
            ChunkMerge merge = new ChunkMerge(job, chunk);
            List<TileInput> tiles = store.tilesOf(job, chunk);
            do {
                for (List<TileInput> round : rounds(tiles)) {
                    scan(chunk, round, merge.quantileQuery(), merge.carries()).forEach(merge::add);
                }
            } while (merge.nextPass());
            List<Chunk> bands = merge.bands(1 + random.nextInt(GROUPS_PER_BLOCK));
            List<Supplier<ResultBlock>> blocks = bands.isEmpty()
                    ? merge.finish(GROUPS_PER_BLOCK)
                    : bands.stream()
                            .flatMap(band -> merge.finish(band).stream())
                            .toList();
            blocks.parallelStream().map(block -> block.get()).toList().forEach(this::collect);
            cellsScanned += merge.cellsScanned();
            merge.unmatched().forEach((alias, cells) -> unmatched.merge(alias, cells, Long::sum));
        } catch (TooManyGroups e) {
            chunk.halves().forEach(this::compute);
        }
    }

    private Collection<List<TileInput>> rounds(List<TileInput> tiles) {
        return job.hasRunningValues()
                ? tiles.stream()
                        .collect(Collectors.groupingBy(
                                each -> each.tile().period().start(), TreeMap::new, Collectors.toList()))
                        .values()
                : List.of(tiles);
    }

    private List<Partial> scan(Chunk chunk, List<TileInput> tiles, byte[] query, List<Carry> carries) {
        int format = random.nextInt(4) == 0 ? 8 : 9;
        LaneScans near =
                new LaneScans(() -> scans.start(job, chunk, query, true).finishingWholeGroupsAt(format));
        LaneScans far = new LaneScans(() -> scans.start(job, chunk, query, false));
        near.total().resumeFrom(carries);
        Function<Tile, TileWork> works = reuse.of(job, chunk);
        List<Partial> partials = new ArrayList<>();
        double shareNear = job.hasRunningValues() ? 1 : random.nextInt(3) / 2.0;
        Collections.shuffle(tiles, random);
        for (TileInput tile : tiles) {
            LaneScans scan = random.nextDouble() < shareNear ? near : far;
            TileWork work = works.apply(tile.tile());
            if (work.needsCells()) {
                work.plan(tile);
            }
            work.addTo(scan);
            work.save();
            if (random.nextInt(3) == 0) {
                partials.add(scan.total().drain());
                assertThat(scan == near || partials.getLast().rawBytes() == 0)
                        .as("no values leave a site")
                        .isTrue();
            }
        }
        partials.addAll(List.of(near.total().drain(), far.total().drain()));
        Collections.shuffle(partials, random);
        return partials;
    }

    private void collect(ResultBlock block) {
        long perPeriod = job.spaceGroups().count();
        for (int i = 0; i < block.values()[0].length; i++) {
            Answer.Group group = switch (block) {
                case ResultBlock.Dense(long first, var _) ->
                    new Answer.Group((int) ((first + i) / perPeriod), (first + i) % perPeriod);
                case ResultBlock.Sparse(int[] periods, long[] trixels, var _) ->
                    new Answer.Group(periods[i], trixels[i]);
            };
            List<Double> values = new ArrayList<>();
            for (double[] entry : block.values()) {
                values.add(entry[i]);
            }
            assertThat(groups.put(group, values)).as("a group that came before").isNull();
        }
    }
}

package org.trixel.compute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.Patch;

/** Some archives, cut into tiles, and what a node would give a scan for each of them. */
final class Store {
    private final Tiling tiling;
    private final Map<String, Map<Tile, List<Patch>>> patches = new HashMap<>();

    Store(Map<String, Archive> archives, Tiling tiling, Random random) {
        this.tiling = tiling;
        new TreeMap<>(archives).forEach((name, archive) -> patches.put(name, archive.cut(tiling, random)));
    }

    /** As if those buckets' tiles had been split into the other store's, which are a level deeper. */
    void takeEveryOtherBucketFrom(Store finer) {
        Predicate<Tile> isSplit = tile -> tile.period().start() / tiling.bucketMillis() % 2 == 0;
        patches.forEach((name, tiles) -> {
            tiles.keySet().removeIf(tile -> !tile.isTimeless() && isSplit.test(tile));
            tiles.putAll(Maps.filterKeys(
                    requireNonNull(finer.patches.get(name)), tile -> tile.isTimeless() || isSplit.test(tile)));
        });
    }

    void repeatPatchesOf(String dataset) {
        requireNonNull(patches.get(dataset)).values().forEach(list -> list.addAll(List.copyOf(list)));
    }

    Tiling tiling() {
        return tiling;
    }

    List<TileInput> tilesOf(Job job, Chunk chunk) {
        List<TileInput> inputs = new ArrayList<>();
        requireNonNull(patches.get(job.driver().name())).forEach((tile, all) -> {
            if (chunk.mayTouch(tile)) {
                Map<String, List<Patch>> partners =
                        job.joins().stream().collect(Collectors.toMap(Join::alias, join -> partnersOf(join, tile)));
                inputs.add(
                        new TileInput(tile, all.stream().filter(Patch::isOwned).toList(), partners, Map.of()));
            }
        });
        return inputs;
    }

    private List<Patch> partnersOf(Join join, Tile tile) {
        Tile home = join.dataset().schema().isTimeless() ? Tile.timeless(tile.trixel()) : tile;
        return requireNonNull(patches.get(join.dataset().name())).getOrDefault(home, List.of());
    }
}

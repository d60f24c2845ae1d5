package org.trixel.node.maintenance.repair;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.node.data.HaloExchange;

/**
 * Halo supplements of one dataset and halo that {@link PieceFetcher} gathers in the same calls, and stores with one
 * sync. They are grouped because a call costs more than cutting a small supplement does.
 *
 * @param maxBytes an upper estimate of their total size
 */
record SupplementGroup(List<ExpectedPiece> supplements, long maxBytes) {
    /** Each may name a few hundred source tiles. */
    private static final int MAX_SUPPLEMENTS = 256;

    /**
     * Larger halo supplements gain nothing by sharing calls with other tiles', and are better gathered side by side.
     */
    private static final long MAX_BYTES_OF_SEVERAL_TILES = 2 << 20;

    static List<SupplementGroup> of(List<ExpectedPiece> supplements, ToLongFunction<ExpectedPiece> maxBytesOf) {
        List<SupplementGroup> groups = new ArrayList<>();
        for (List<ExpectedPiece> alike : grouped(
                supplements,
                supplement ->
                        List.of(supplement.dataset().id(), supplement.key().supplement()))) {
            SupplementGroup open = new SupplementGroup(List.of(), 0);
            for (List<ExpectedPiece> ofTile : byTile(alike)) {
                SupplementGroup next = new SupplementGroup(
                        ofTile, ofTile.stream().mapToLong(maxBytesOf).sum());
                if (open.supplements.isEmpty() || open.hasRoomFor(next)) {
                    open = open.with(next);
                } else {
                    groups.add(open);
                    open = next;
                }
            }
            groups.add(open);
        }
        return groups;
    }

    /** A tile with many or large batches has several lists, so that each stays within the limit for one tile. */
    private static List<List<ExpectedPiece>> byTile(List<ExpectedPiece> supplements) {
        List<List<ExpectedPiece>> lists = new ArrayList<>();
        for (List<ExpectedPiece> ofTile :
                grouped(supplements, supplement -> supplement.key().tile())) {
            long largestBatch = ofTile.stream()
                    .mapToLong(supplement -> supplement.batch().bytes())
                    .max()
                    .orElseThrow();
            lists.addAll(Lists.partition(
                    ofTile,
                    Math.clamp(HaloExchange.MAX_SUPPLEMENT_BYTES / 2 / (largestBatch + 1), 1, MAX_SUPPLEMENTS)));
        }
        return lists;
    }

    private static Collection<List<ExpectedPiece>> grouped(
            List<ExpectedPiece> supplements, Function<ExpectedPiece, ?> key) {
        return supplements.stream()
                .collect(groupingBy(key, LinkedHashMap::new, toList()))
                .values();
    }

    private boolean hasRoomFor(SupplementGroup next) {
        return supplements.size() + next.supplements.size() <= MAX_SUPPLEMENTS
                && maxBytes + next.maxBytes <= MAX_BYTES_OF_SEVERAL_TILES
                && !supplements
                        .getLast()
                        .key()
                        .tile()
                        .equals(next.supplements.getFirst().key().tile());
    }

    private SupplementGroup with(SupplementGroup next) {
        return new SupplementGroup(
                Stream.concat(supplements.stream(), next.supplements.stream()).toList(), maxBytes + next.maxBytes);
    }

    List<SupplementGroup> tileByTile() {
        return grouped(supplements, supplement -> supplement.key().tile()).stream()
                .map(ofTile -> new SupplementGroup(ofTile, maxBytes))
                .toList();
    }

    Dataset dataset() {
        return supplements.getFirst().dataset();
    }

    Halo halo() {
        return supplements.getFirst().key().supplement();
    }

    List<HaloExchange.Target> targets() {
        return grouped(supplements, supplement -> supplement.key().tile()).stream()
                .map(ofTile -> new HaloExchange.Target(
                        ofTile.getFirst().key().tile(),
                        ofTile.stream().map(ExpectedPiece::batch).toList()))
                .toList();
    }
}

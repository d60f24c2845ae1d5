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
import org.trixel.node.data.RimExchange;

/**
 * Rims of one dataset and halo that are gathered in the same calls, and stored with one sync. A call costs more than
 * cutting a small rim does.
 *
 * @param maxBytes what all of them are expected to take, at most
 */
record RimGroup(List<Duties.Duty> duties, long maxBytes) {
    /** Each may name a few hundred source tiles. */
    private static final int MAX_RIMS = 256;

    /** Larger rims gain nothing by sharing calls with other tiles', and are better gathered side by side. */
    private static final long MAX_BYTES_OF_SEVERAL_TILES = 2 << 20;

    static List<RimGroup> of(List<Duties.Duty> rims, ToLongFunction<Duties.Duty> maxBytesOf) {
        List<RimGroup> groups = new ArrayList<>();
        for (List<Duties.Duty> alike :
                grouped(rims, rim -> List.of(rim.dataset().id(), rim.key().rim()))) {
            RimGroup open = new RimGroup(List.of(), 0);
            for (List<Duties.Duty> ofTile : byTile(alike)) {
                RimGroup next = new RimGroup(
                        ofTile, ofTile.stream().mapToLong(maxBytesOf).sum());
                if (open.duties.isEmpty() || open.hasRoomFor(next)) {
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
    private static List<List<Duties.Duty>> byTile(List<Duties.Duty> rims) {
        List<List<Duties.Duty>> lists = new ArrayList<>();
        for (List<Duties.Duty> ofTile : grouped(rims, rim -> rim.key().tile())) {
            long largestBatch =
                    ofTile.stream().mapToLong(rim -> rim.batch().bytes()).max().orElseThrow();
            lists.addAll(Lists.partition(
                    ofTile, Math.clamp(RimExchange.LARGEST_RIM_BYTES / 2 / (largestBatch + 1), 1, MAX_RIMS)));
        }
        return lists;
    }

    private static Collection<List<Duties.Duty>> grouped(List<Duties.Duty> rims, Function<Duties.Duty, ?> key) {
        return rims.stream()
                .collect(groupingBy(key, LinkedHashMap::new, toList()))
                .values();
    }

    private boolean hasRoomFor(RimGroup next) {
        return duties.size() + next.duties.size() <= MAX_RIMS
                && maxBytes + next.maxBytes <= MAX_BYTES_OF_SEVERAL_TILES
                && !duties.getLast()
                        .key()
                        .tile()
                        .equals(next.duties.getFirst().key().tile());
    }

    private RimGroup with(RimGroup next) {
        return new RimGroup(Stream.concat(duties.stream(), next.duties.stream()).toList(), maxBytes + next.maxBytes);
    }

    List<RimGroup> tileByTile() {
        return grouped(duties, rim -> rim.key().tile()).stream()
                .map(ofTile -> new RimGroup(ofTile, maxBytes))
                .toList();
    }

    Dataset dataset() {
        return duties.getFirst().dataset();
    }

    Halo halo() {
        return duties.getFirst().key().rim();
    }

    List<RimExchange.Target> targets() {
        return grouped(duties, rim -> rim.key().tile()).stream()
                .map(ofTile -> new RimExchange.Target(
                        ofTile.getFirst().key().tile(),
                        ofTile.stream().map(Duties.Duty::batch).toList()))
                .toList();
    }
}

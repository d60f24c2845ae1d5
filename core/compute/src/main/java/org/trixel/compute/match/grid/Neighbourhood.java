package org.trixel.compute.match.grid;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Arrays;
import java.util.function.Function;
import org.trixel.compute.match.search.IndexSorting;
import org.trixel.compute.match.search.KeyIndex;
import org.trixel.compute.match.search.PartnerRuns;
import org.trixel.compute.match.search.QueryPoints;

/**
 * The spatial half of a match in a grid: where the partners of a list of driving cells lie, whatever the time. Partners
 * are reduced once for each <i>target</i>, and driving cells that have the same partners may share a target.
 *
 * @param targets for each driving cell, its target
 * @param identity equal for neighbourhoods whose targets have the same partners, which then share their totals
 * @param runsIn the targets' partners among a stack's cells
 */
record Neighbourhood(int[] targets, int targetCount, Object identity, Function<PositionStack, PartnerRuns> runsIn) {

    /** Every driving cell is a target of its own. */
    static Neighbourhood ofEach(QueryPoints queryPoints, Function<PositionStack, PartnerRuns> runsIn) {
        return new Neighbourhood(IndexSorting.identity(queryPoints.count()), queryPoints.count(), new Object(), runsIn);
    }

    /** Each cell of one stack is a target, numbered by its place in an order, and is its own partner. */
    static Neighbourhood ofCells(int[] order) {
        return new Neighbourhood(IndexSorting.identity(order.length), order.length, new Object(), _ -> {
            PartnerRuns runs = new PartnerRuns(order);
            for (int place = 0; place < order.length; place++) {
                runs.add(place, place, place + 1);
            }
            return runs;
        });
    }

    /** A driving cell's partners are the cells with its key. */
    static Neighbourhood ofKeys(long[] keys, Function<PositionStack, KeyIndex> indexOf) {
        long[] distinct = new long[keys.length];
        int[] targets = new int[keys.length];
        int count = 0;
        for (int query : IndexSorting.sortedBy(keys)) {
            if (count == 0 || distinct[count - 1] != keys[query]) {
                distinct[count++] = keys[query];
            }
            targets[query] = count - 1;
        }
        ImmutableLongArray wanted = ImmutableLongArray.copyOf(Arrays.copyOf(distinct, count));
        return new Neighbourhood(targets, count, wanted, stack -> {
            KeyIndex index = indexOf.apply(stack);
            PartnerRuns runs = new PartnerRuns(index.order());
            for (int target = 0; target < wanted.length(); target++) {
                index.find(wanted.get(target), 0, 0, target, runs);
            }
            return runs;
        });
    }
}

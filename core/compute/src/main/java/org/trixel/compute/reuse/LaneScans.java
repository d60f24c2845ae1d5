package org.trixel.compute.reuse;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.ChunkScan;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.Job;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Grouping;
import org.trixel.job.group.StampRule;
import org.trixel.job.group.TimeGroups;
import org.trixel.job.group.ValueGroups;
import org.trixel.mesh.Box;

/**
 * The scans of one lane: the job's own, whose partials go to the merger, and those that make or correct summaries for it,
 * each made when it is first needed. Used by one thread at a time, and to be discarded after any exception.
 */
public final class LaneScans {
    private final Supplier<ChunkScan> newScan;
    private final Map<HashCode, ChunkScan> byBox = new HashMap<>();
    final BoxCensus census = new BoxCensus();
    final OutlierListing listing = new OutlierListing();
    private ChunkScan total;
    private @Nullable ChunkScan rejectedByBox;
    private @Nullable ChunkScan rejected;
    private @Nullable ChunkScan ofOneTile;
    private boolean keepsTilesApart = true;

    public LaneScans(Supplier<ChunkScan> newScan) {
        this.newScan = newScan;
        total = newScan.get();
    }

    /** Holds all that the lane has added since this was last drained. */
    public ChunkScan total() {
        return total;
    }

    /** Makes a recipe's summaries. */
    ChunkScan byBox(Job job, DayRecipe recipe) {
        return byBox.computeIfAbsent(recipe.digest(), _ -> scanOf(job, recipe.filter().stream(), allBoxes(job)));
    }

    /** Takes the cells that a summary holds and the job's thresholds reject. Only one recipe of a job has thresholds. */
    ChunkScan rejected(Job job, DayRecipe recipe) {
        if (rejected == null) {
            rejected = scanOf(job, recipe.rejection(), total.state().chunk());
        }
        return rejected;
    }

    /** Likewise, but by box, and it feeds the {@link #listing} too. */
    ChunkScan rejectedByBox(Job job, DayRecipe recipe) {
        if (rejectedByBox == null) {
            rejectedByBox = scanOf(job, recipe.rejection(), allBoxes(job));
            rejectedByBox.state().addTarget(recipe.measured().orElseThrow(), listing);
        }
        return rejectedByBox;
    }

    /** It has one period, so a scan must be given one day's steps at a time. */
    private static Chunk allBoxes(Job job) {
        int boxes = BoxGroups.ROWS * BoxGroups.COLUMNS;
        TimeGroups whole = new TimeGroups.Whole(job.timeGroups().range());
        StampRule stamps = job.grouping().stamps();
        return new Chunk(
                new Grouping(whole, ValueGroups.NONE, BoxGroups.BOXES, Box.WORLD, boxes, stamps), 0, 1, 0, 1, 0, boxes);
    }

    private static ChunkScan scanOf(Job job, Stream<Expression> conjuncts, Chunk chunk) {
        Optional<Expression> where = conjuncts.reduce((x, y) -> new Expression.Binary(BinaryOperator.AND, x, y));
        return new ChunkScan(job.with(where, chunk.grouping()), chunk, new byte[0], false);
    }

    /** A second scan of the job itself. Empty once its groups have proved too many to be worth keeping. */
    Optional<ChunkScan> ofOneTile() {
        if (ofOneTile == null && keepsTilesApart) {
            ofOneTile = newScan.get();
        }
        return Optional.ofNullable(ofOneTile);
    }

    /** Makes {@link #ofOneTile} the total, so that its many groups need not be copied. */
    void stopKeepingTilesApart() {
        ChunkScan larger = requireNonNull(ofOneTile);
        larger.state().add(total.state().drainStates(), ScanState.KeyTranslation.shiftedBy(0));
        total = larger;
        ofOneTile = null;
        keepsTilesApart = false;
    }
}

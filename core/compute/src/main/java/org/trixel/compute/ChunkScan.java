package org.trixel.compute;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.grid.GridScanner;
import org.trixel.compute.plain.PlainScanner;
import org.trixel.compute.plain.RegridScanner;
import org.trixel.compute.plain.RunningScanner;
import org.trixel.compute.point.PointScanner;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.TileScanner;
import org.trixel.compute.series.SeriesScanner;
import org.trixel.compute.state.Carry;
import org.trixel.compute.task.Partial;
import org.trixel.compute.task.TileInput;
import org.trixel.compute.task.TileMemory;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Regridding;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Feature;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The map side of a job: scans tiles for one pass over one chunk of the result, and aggregates their cells into a
 * {@link Partial} for the {@link ChunkMerge}. A node's {@code ScanService} makes one for each lane of a scan request.
 *
 * <p>It picks the fastest scanner that supports the job: {@link SeriesScanner}, {@link GridScanner}, {@link PointScanner},
 * and then the general path. All give the same answer (see docs/design/compute.md). Its memory grows with the groups that it
 * has met, not with the chunk's size. Used by one thread at a time.
 */
public final class ChunkScan {
    /** A step of a formula needs an array of values, and a condition of its own a few more. */
    private static final long BYTES_PER_STEP = 2L * Double.BYTES * ExpressionProgram.LENGTH;

    private final Job job;
    private final ScanState state;

    /** A scan that takes all from summaries needs none. */
    private final Supplier<TileScanner> scanner;

    /**
     * @param query from {@link ChunkMerge#quantileQuery}
     * @param mayShareValues whether partials may hold cell values, which is so only if the merger is at this site
     */
    public ChunkScan(Job job, Chunk chunk, byte[] query, boolean mayShareValues) {
        this(job, new ScanState(job, chunk, query, mayShareValues), ChunkScan::fastestScanner);
    }

    ChunkScan(Job job, ScanState state, BiFunction<Job, ScanState, TileScanner> scanners) {
        this.job = job;
        this.state = state;
        this.scanner = Suppliers.memoize(() -> {
            MemoryAccount.current().add(MemoryUse.FORMULAS, GridScanner.LAYOUT_BYTES);
            return scanners.apply(job, state);
        });
    }

    private static TileScanner fastestScanner(Job job, ScanState state) {
        if (SeriesScanner.canScan(job)) {
            return new SeriesScanner(job, state);
        }
        if (GridScanner.canScan(job)) {
            return new GridScanner(job, state);
        }
        return PointScanner.canScan(job) ? new PointScanner(job, state) : generalScanner(job, state);
    }

    static TileScanner generalScanner(Job job, ScanState state) {
        if (job.hasRunningValues()) {
            return new RunningScanner(job, state);
        }
        return job.spaceGroups() instanceof Regridding regridding
                ? new RegridScanner(job, state, regridding)
                : new PlainScanner(job, state);
    }

    /** Has it finish the groups that lie in one tile, and send no histogram twice, if the catalog has a format whose mergers all read those. */
    public ChunkScan finishingWholeGroupsAt(int format) {
        if (Feature.FINISHED_GROUPS.isIn(format)) {
            state.finishWholeGroups();
            state.shareHistograms();
        }
        return this;
    }

    /** Takes the running values that earlier tiles have left, from {@link ChunkMerge#carries}. */
    public void resumeFrom(List<Carry> carries) {
        state.carries().receive(carries);
    }

    /**
     * Adds a tile's cells. Throws {@link TooManyGroups} if the chunk must be halved, and {@link ErrorCode#CANCELLED}
     * soon after the thread is interrupted. After any exception the scan must be discarded.
     */
    public void add(TileInput tile) {
        TileMemory.charge(job, tile);
        state.enter(tile);
        scanner.get().scan(tile);
    }

    public ScanState state() {
        return state;
    }

    /**
     * The memory that a scan of an ordinary job holds besides {@link #bytesHeld}. All that it takes is charged to the
     * current {@link MemoryAccount}.
     */
    public static long bytesNeeded(Job job) {
        return GridScanner.LAYOUT_BYTES + BYTES_PER_STEP * (job.distinctSteps() + 8);
    }

    /** Whether a scan is quicker if it is given the tiles of one trixel one after the other. */
    public static boolean reusesLayouts(Job job) {
        return GridScanner.canScan(job) || job.spaceGroups() instanceof Regridding;
    }

    /** How many groups it has met since the last {@link #drain}. */
    public int groupCount() {
        return state.groupCount();
    }

    /** The size of its groups' states. Their room stays after a {@link #drain}, for the next tiles. */
    public long bytesHeld() {
        return state.bytesHeld();
    }

    /** Returns the state of the tiles added since the last call, and forgets it. */
    public Partial drain() {
        return state.drain();
    }
}

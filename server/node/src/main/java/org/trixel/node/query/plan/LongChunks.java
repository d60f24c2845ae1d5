package org.trixel.node.query.plan;

import java.util.List;
import org.trixel.catalog.view.CatalogView;
import org.trixel.compute.ChunkMerge;
import org.trixel.compute.state.StatePlan;
import org.trixel.job.Job;
import org.trixel.job.group.CalendarPeriods;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.ChunkList;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;

/**
 * Batching for a long series of maps. Each chunk costs a call to every holder of its tiles, and at a large site such a call
 * would bring a holder one or two. So the job's chunks are made several times as long. The node that admits the job chooses
 * that <em>length</em>, and the job's record keeps it, since all nodes must number the chunks alike. See {@code
 * journal/decisions/long-chunks.md}.
 */
public final class LongChunks {

    /** For each node of a site. With more, a call's own cost hardly shows. */
    private static final int TILES_A_NODE = 8;

    private static final int MAX_LENGTH = 8;

    /** So that mergers, stripes and sites still share a lone job, and its first values come early. */
    private static final int MIN_CHUNKS = 16;

    /** Far above a small job, for which someone waits. */
    private static final long MIN_CELLS = 1_000_000_000;

    /** With fewer, the work is the mergers' more than the holders', and wants many mergers. */
    private static final int MIN_CELLS_A_RESULT_BYTE = 25;

    /** So many fit in the memory for merges of the node that chooses. */
    private static final int MERGES_A_NODE = 3;

    private LongChunks() {}

    /**
     * A quick test, which spares other jobs an estimate. A submitted job's readers fetch single chunks. Quantiles would get
     * coarser histograms, and running values more rounds in a row.
     */
    static boolean maySuit(JobPlanner.Checked checked, CatalogView catalog) {
        return maySuit(checked.job())
                && Feature.LONG_CHUNKS.isIn(catalog.format())
                && checked.record().getSnapshot() <= catalog.version()
                && !checked.record().getDetached();
    }

    /** By its text and datasets alone. If so, only its record can say how its chunks are numbered. */
    public static boolean maySuit(Job job) {
        return job.grouping().count() > (long) MIN_CHUNKS * job.groupsPerChunk()
                && job.timeGroups() instanceof CalendarPeriods
                && !job.grouping().isSparse()
                && job.stages().isEmpty()
                && !job.hasRunningValues()
                && new StatePlan(job.aggregates()).ranks().isEmpty();
    }

    /** A power of two, so that jobs over other times cut at the same places, and find their summaries at the same sites. */
    static int lengthFor(JobPlan plan, Federation federation, long mergeBytes) {
        ChunkList usual = plan.usualChunks();
        long tilesWanted = (long) TILES_A_NODE
                * federation.members().size()
                / federation.sites().size();
        int length = 1;
        while (length < MAX_LENGTH && usual.mayLengthen()) {
            List<Chunk> longer = usual.lengthened(2 * length);
            if (longer.size() < MIN_CHUNKS
                    || tilesOf(usual.lengthened(length).get(1), plan.tiling()) >= tilesWanted
                    || !fits(plan, longer.get(1), mergeBytes / MERGES_A_NODE)) {
                break;
            }
            length *= 2;
        }
        return length > 1 && isMostlyScanning(plan.estimate()) ? length : 1;
    }

    private static boolean isMostlyScanning(CostEstimate job) {
        return job.cells() >= MIN_CELLS && job.cells() / MIN_CELLS_A_RESULT_BYTE >= job.resultBytes();
    }

    private static long tilesOf(Chunk chunk, Tiling tiling) {
        TimeRange times = chunk.times();
        return TrixelCover.ofBox(chunk.box(), tiling.level()).size()
                * Math.ceilDiv(times.end() - times.start(), tiling.bucketMillis());
    }

    private static boolean fits(JobPlan plan, Chunk chunk, long bytes) {
        return ChunkMerge.bytesNeeded(plan.job(), chunk) <= bytes;
    }

    /**
     * The parts in which a merger computes a chunk. One with much less memory than the node that chose the length takes the
     * usual chunks one after the other.
     */
    public static List<Chunk> partsOf(JobPlan plan, int index, long mergeBytes) {
        Chunk whole = plan.chunks().get(index);
        ChunkList usual = plan.usualChunks();
        return plan.record().getChunkLength() <= 1 || !usual.mayLengthen() || fits(plan, whole, mergeBytes / 2)
                ? List.of(whole)
                : usual.indexesOf(whole.firstPeriod(), whole.endPeriod())
                        .mapToObj(usual::get)
                        .toList();
    }
}

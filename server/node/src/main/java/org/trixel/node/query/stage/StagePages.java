package org.trixel.node.query.stage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.view.CatalogView;
import org.trixel.compute.stage.Block;
import org.trixel.compute.stage.StageInput;
import org.trixel.compute.stage.StagePage;
import org.trixel.job.Stage;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.ChunkList;
import org.trixel.job.group.StageGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.StageRequest;

/**
 * Both ends of {@code ReadStage}. For a scan, it gets the pages of a stage from the nodes that keep its chunks, and
 * caches them, since the tiles of one trixel mostly need the same. For other nodes, it reads the chunks that this one
 * keeps. The cells of an unreduced stage count as raw, and never leave the site. Thread-safe.
 */
public final class StagePages {
    private static final Logger LOG = LoggerFactory.getLogger(StagePages.class);

    private record Key(JobRecord stage, StagePage.Address address) {}

    /** A page's cells in one chunk, by their places in the page. */
    private record Part(StagePage.Address address, int[] places, double[] page) {}

    private final PeerNetwork network;
    private final JobPlanner plans;
    private final StageKeepers keepers;
    private final StageStore store;
    private final Cache<Key, StagePage> cache;

    public StagePages(PeerNetwork network, CatalogView catalog, JobPlanner plans, StageStore store, long cacheBytes) {
        this.network = network;
        this.plans = plans;
        this.store = store;
        keepers = new StageKeepers(network, catalog);
        cache = CacheBuilder.newBuilder()
                .maximumWeight(cacheBytes)
                .<Key, StagePage>weigher((_, page) -> page.bytesHeld())
                .build();
    }

    /** Notes that a job is at work on this node. */
    public void touch(JobPlan plan) {
        store.touch(plan.record().getId());
    }

    /**
     * Gets the pages that an input wants. Throws {@link ErrorCode#DATA_UNAVAILABLE} if a chunk is lost, for the merger to
     * have it computed again.
     *
     * @param site the merger's, where the stage is kept
     */
    public void fetch(JobPlan stage, StageInput input, String site, JobTrafficCounter traffic) {
        StageGrid grid = stage.stage().orElseThrow().grid();
        ChunkList chunks = stage.job().grouping().chunks(stage.tiling());
        Map<StagePage.Address, double[]> absent = new HashMap<>();
        Map<Integer, Map<Integer, int[]>> placesByBlock = new HashMap<>();
        Map<Integer, List<Part>> partsByChunk = new TreeMap<>();
        for (StagePage.Address address : input.wanted()) {
            StagePage cached = cache.getIfPresent(new Key(stage.reference(), address));
            if (cached != null) {
                input.pages().put(address, cached);
                continue;
            }
            Block block = Block.of(grid.grid(), address.block());
            double[] page = new double[block.cellCount()];
            absent.put(address, page);
            int first = chunks.firstIndexOf(
                    address.field().period(), address.field().category());
            placesByBlock
                    .computeIfAbsent(address.block(), _ -> placesByChunk(block.groupsIn(grid), chunks))
                    .forEach((inSpace, places) -> partsByChunk
                            .computeIfAbsent(first + inSpace, _ -> new ArrayList<>())
                            .add(new Part(address, places, page)));
        }
        partsByChunk.forEach((chunk, parts) -> fetch(stage, chunk, parts, site, traffic));
        absent.forEach((address, values) -> {
            StagePage page = new StagePage(Block.of(grid.grid(), address.block()), values);
            cache.put(new Key(stage.reference(), address), page);
            input.pages().put(address, page);
        });
    }

    /** By the chunk's index in space. */
    private static Map<Integer, int[]> placesByChunk(long[] groups, ChunkList chunks) {
        LongSummaryStatistics range = Arrays.stream(groups).summaryStatistics();
        int first = chunks.indexInSpace(range.getMin());
        if (first == chunks.indexInSpace(range.getMax())) {
            return Map.of(first, IntStream.range(0, groups.length).toArray());
        }
        return IntStream.range(0, groups.length)
                .boxed()
                .collect(Collectors.groupingBy(
                        place -> chunks.indexInSpace(groups[place]),
                        Collectors.collectingAndThen(Collectors.toList(), Ints::toArray)));
    }

    private void fetch(JobPlan plan, int index, List<Part> parts, String site, JobTrafficCounter traffic) {
        Stage stage = plan.stage().orElseThrow();
        Chunk chunk = plan.chunks().get(index);
        StageRequest.Builder request =
                StageRequest.newBuilder().setJob(plan.reference()).setChunk(index);
        parts.forEach(part ->
                request.addFields(stage.numberIn(chunk, part.address.field())).addBlocks(part.address.block()));
        for (Member keeper : keepers.of(plan, index, site)) {
            Iterator<Part> left = parts.iterator();
            try {
                traffic.ask(
                        keeper,
                        PeersGrpc.getReadStageMethod(),
                        request.build(),
                        frame -> fill(left, frame.getPartial().getContent()));
                checkState(!left.hasNext(), "Node %s sent too few pages", keeper);
                return;
            } catch (TrixelException e) {
                if (e.code() == ErrorCode.CANCELLED
                        || e.code() == ErrorCode.INTERNAL
                        || e.code().isRefusal()) {
                    throw e;
                }
                LOG.debug("Node {} gave no chunk {} of stage {}: {}", keeper, index, stage.name(), e.getMessage());
            }
        }
        throw new TrixelException(
                ErrorCode.DATA_UNAVAILABLE, "No node has chunk %d of stage '%s'.", index, stage.name());
    }

    private static void fill(Iterator<Part> parts, ByteString content) {
        DoubleBuffer values =
                content.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer();
        while (values.hasRemaining()) {
            Part part = parts.next();
            if (part.places.length == part.page.length) {
                values.get(part.page);
            } else {
                for (int place : part.places) {
                    part.page[place] = values.get();
                }
            }
        }
    }

    public void serve(Member caller, StageRequest request, Consumer<JobFrame> replies) {
        StageStore.Key key = new StageStore.Key(request.getJob(), request.getChunk());
        ChunkFile file = store.find(key).orElseThrow(StagePages::notHere);
        boolean isRaw = plans.ofReference(request.getJob()).isUnreduced();
        if (isRaw && !network.isAtThisSite(caller)) {
            throw notHere();
        }
        Consumer<JobFrame.Builder> out =
                new JobTrafficCounter(network, request.getJob().getId()).replyingTo(caller, replies);
        try {
            file.read(
                    request.getFieldsList(),
                    request.getBlocksList(),
                    bytes -> out.accept(JobFrame.newBuilder()
                            .setPartial(Answer.newBuilder()
                                    .setRawBytes(isRaw ? bytes.remaining() : 0)
                                    .setContent(ByteString.copyFrom(bytes)))));
        } catch (IOException e) {
            LOG.warn(
                    "A chunk of a stage of job {} will be computed again",
                    request.getJob().getId(),
                    e);
            store.forget(key, file);
            throw notHere().causedBy(e);
        }
    }

    private static TrixelException notHere() {
        return new TrixelException(ErrorCode.DATA_UNAVAILABLE, "This node cannot give that chunk of the stage.");
    }
}

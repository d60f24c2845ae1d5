package org.trixel.simulation.jvm;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.rebalance.RebalancePlanner;
import org.trixel.compute.ChunkMerge;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Grouping;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.node.query.coordinator.ResultPath;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.protocol.security.AccessToken;
import org.trixel.simulation.clock.Clock;
import org.trixel.simulation.world.Host;

/**
 * The methods that rewritten code calls in place of those of the same names that {@link Rewriter} lists. Most give a
 * deterministic value, or a small size for a tiny federation; a few only cache a slow result.
 */
public final class Substitutes {
    /** Small, so that a few dozen cells are cut into several batches. */
    private static final long HEAP_BYTES = 24_000;

    private static final int CORES_IN_CONSTANTS = 2;

    private static final Map<Federation, TileMap> TILE_MAPS = new HashMap<>();
    private static final Cache<List<Object>, SortedMap<Integer, List<Member>>> ROUNDS =
            CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(100).build();
    private static @Nullable FileStore fileStore;

    private Substitutes() {}

    public static AccessToken drawForUser(AccessToken own) {
        return new AccessToken(
                own.authority(), "0".repeat(32) + randomUUID().toString().replace("-", ""));
    }

    public static UUID randomUUID() {
        return Host.current().newId();
    }

    public static long currentTimeMillis() {
        return Host.current().wallClockMillis();
    }

    public static long nanoTime() {
        return Clock.nanos;
    }

    public static Instant now() {
        return Instant.ofEpochMilli(currentTimeMillis());
    }

    public static Random threadLocalRandom() {
        return new Random(Host.current().world().dice().next());
    }

    /** What a class asks as it is initialised it keeps for all later schedules, so that cannot be this one's figure. */
    public static int availableProcessors(Runtime unused) {
        boolean isKept = StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
        return isKept ? CORES_IN_CONSTANTS : Host.current().world().knobs().cores();
    }

    public static long maxMemory(Runtime unused) {
        return HEAP_BYTES;
    }

    public static IntStream parallel(IntStream stream) {
        return stream;
    }

    public static ForkJoinTask<?> fork(ForkJoinTask<?> task) {
        task.quietlyInvoke();
        return task;
    }

    public static long bytesOfLane(long unused) {
        return 1;
    }

    /** So that a commit of a few units takes several entries. */
    public static int workOfEntry() {
        return 8;
    }

    public static long maxValuesOnEveryNode() {
        return Host.current().world().knobs().placesMasks() ? 0 : Long.MAX_VALUE;
    }

    /** All simulated pieces are about as small, so the schedule says whether partners are heavy. */
    public static double margin() {
        return Host.current().world().hasHeavyPartners() ? Double.MIN_NORMAL : Double.MAX_VALUE;
    }

    /** Each merger draws its own, since they need not agree. */
    public static TileSize heaviest(Map<TileSize, Double> bytes, int siteNodes) {
        return Host.current().world().dice().pick(List.copyOf(bytes.keySet()));
    }

    public static int groupsPerChunk(Grouping grouping) {
        return Math.min(
                grouping.groupsPerChunk(), Host.current().world().knobs().groupsPerChunk());
    }

    public static ResultPath gainsFor(CostEstimate job, int siteCores) {
        return Host.current().world().knobs().hasLargeResults()
                ? new ResultPath(/* packs= */ true, /* hasStripes= */ true, 1.0 / 3)
                : new ResultPath(/* packs= */ false, /* hasStripes= */ false, 0);
    }

    /** No simulated job is large, so a script says when a node finds its site busy. */
    public static boolean stripesPayAmong(int largeJobs, CostEstimate job) {
        return !Host.current().feelsBusy();
    }

    public static List<Chunk> bands(ChunkMerge merge, int minSpaceGroups) {
        return merge.bands(
                Math.min(minSpaceGroups, Host.current().world().knobs().groupsPerBand()));
    }

    /** The real one, remembered: building it for every node would take most of a schedule's time. */
    public static TileMap of(Federation federation) {
        return TILE_MAPS.computeIfAbsent(federation, TileMap::of);
    }

    /** Likewise, by all that it depends on. */
    public static SortedMap<Integer, List<Member>> nextRound(TileMap map, RebalancePlanner.Constraints terms) {
        List<Object> given = List.of(
                map.federation(),
                IntStream.range(0, TileMap.SLOTS).mapToObj(map::holdersOfSlot).toList(),
                map.moves(),
                terms.seats(),
                terms.format(),
                terms.maxArriving(),
                map.federation().members().stream().filter(terms.isAvailable()).toList());
        return ROUNDS.asMap().computeIfAbsent(given, _ -> RebalancePlanner.nextRound(map, terms));
    }

    /** Likewise. */
    public static FileStore getFileStore(Path path) throws IOException {
        if (fileStore == null) {
            fileStore = Files.getFileStore(path);
        }
        return fileStore;
    }
}

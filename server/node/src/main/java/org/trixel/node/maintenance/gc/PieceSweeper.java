package org.trixel.node.maintenance.gc;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.MapDifference;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.BackupRegistry;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.IngestState;
import org.trixel.disk.PieceStore;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.PieceRemovalGuard;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;

/**
 * The sweep: removes from this node's disk the pieces that the catalog has released. Those are:
 *
 * <ul>
 *   <li>all pieces of an aborted ingest, and of a batch that was collected;
 *   <li>those of a batch that was compacted, once the holders have shown enough copies of the new one;
 *   <li>a committed ingest's copies for which this node is neither a holder nor a handoff node, once the holders
 *       have shown enough copies of their own ({@link StrayPieces});
 *   <li>halo supplements of a halo that has since been widened further, or whose widening was cancelled.
 * </ul>
 *
 * <p>It spares those that a recent backup names, and {@link UnknownIngests}.
 *
 * <p>It checks every ingest on the disk after start-up and when this node's slots change. Otherwise it checks only the
 * ingests that change, or that lie around a split. It reports the open ones to {@link LeaseMonitor}.
 *
 * <p>A catalog replica that lags only keeps a piece longer, unless it lags behind the disk: after a power loss it may
 * lack the very change that brought a piece here. So the tile map and the halos are trusted only once the replica has
 * caught up since start-up. One thread sweeps; the listener methods may be called from any.
 */
final class PieceSweeper implements PieceStore.Listener, IngestRegistry.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(PieceSweeper.class);
    private static final int REMOVED_AT_ONCE = 16_384;

    /** The limit on ingests marked as due, and on watched hinted copies. Beyond it, all ingests are checked instead. */
    static final int MAX_NOTED = 1 << 16;

    /** On average. It bounds what holders are asked while one of them is down. */
    private static final int JUDGED_AGAIN_A_SWEEP = 4096;

    private static final int SWEEPS_BETWEEN_JUDGEMENTS = 5;

    private final Member self;
    private final StrayPieces strayPieces;
    private final CatalogView catalog;
    private final IngestRegistry ingestRegistry;
    private final BackupRegistry backups;
    private final PieceStore store;
    private final PieceRemovalGuard removals;
    private final LeaseMonitor leaseMonitor;
    private final UnknownIngests unknownIngests;
    private final BooleanSupplier isReady;
    private final Set<UUID> due = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean allAreDue = new AtomicBoolean(true);

    /** The ingests with stray pieces that must be judged again, or more than {@link #MAX_NOTED} if all must be. */
    private final Set<UUID> unsettled = new LinkedHashSet<>();

    private long sweepsToNextJudgement;
    private Map<DatasetId, Halos> halos = Map.of();
    private TileMap map;
    private boolean hasCaughtUp;
    private long placesReleased;

    /** The hinted copies for whose sake pieces were kept. */
    private final Set<WatchedHintedCopy> hintedCopies = ConcurrentHashMap.newKeySet();

    private final AtomicBoolean hasUnwatchedHintedCopies = new AtomicBoolean();

    /** A change that leaves the hash as it was only keeps pieces until all ingests are next checked. */
    private record WatchedHintedCopy(IngestState.Committed ingest, BatchId batch, int tilesHash) {}

    /**
     * A piece that the catalog does not ask of this node.
     *
     * @param needed the batch in which the catalog needs its cells all the same: its own, or one that it was compacted into
     * @param isHeld whether a backup needs it here
     */
    private record Unwanted(PieceKey key, Optional<BatchId> needed, boolean isHeld) {
        boolean isStray() {
            return needed.isPresent();
        }
    }

    /** A dataset's usable and pending halos, and the count that tells them from the same two after a cancellation. */
    private record Halos(Halo usable, Halo pending, int cancelledWidenings) {
        static Halos of(Dataset dataset) {
            return new Halos(dataset.halo(), dataset.ingestHalo(), dataset.cancelledWidenings());
        }

        boolean need(Halo supplement) {
            return supplement.covers(usable) && pending.covers(supplement);
        }
    }

    /** Creates a sweeper whose {@code isReady} is as {@link Catalog#isReady}. */
    PieceSweeper(
            Member self,
            CatalogView catalog,
            BooleanSupplier isReady,
            IngestRegistry ingestRegistry,
            BackupRegistry backups,
            PieceStore store,
            PieceRemovalGuard removals,
            LeaseMonitor leaseMonitor,
            StrayPieces strayPieces) {
        this.strayPieces = strayPieces;
        this.isReady = isReady;
        this.backups = backups;
        this.removals = removals;
        this.map = catalog.tileMap();
        this.self = self;
        this.catalog = catalog;
        this.ingestRegistry = ingestRegistry;
        this.store = store;
        this.leaseMonitor = leaseMonitor;
        this.unknownIngests = new UnknownIngests(store, ingestRegistry);
    }

    @Override
    public void added(UUID ingest) {
        unknownIngests.arrived(ingest);
        markDue(ingest);
    }

    @Override
    public void rebuilt() {
        allAreDue.set(true);
    }

    @Override
    public void released(UUID ingest) {
        markDue(ingest);
    }

    @Override
    public void stateReplaced() {
        allAreDue.set(true);
    }

    /** Removes the released pieces of the ingests that are due. Call it from one thread only. */
    void sweep() {
        noteMap();
        noteHalos();
        noteBackups();
        if (--sweepsToNextJudgement <= 0) {
            unsettled.forEach(this::markDue);
            unsettled.clear();
            sweepsToNextJudgement = SWEEPS_BETWEEN_JUDGEMENTS;
        }
        Stream<UUID> ingests = allAreDue.getAndSet(false) ? allIngests() : List.copyOf(due).stream();
        List<Unwanted> unwanted = new ArrayList<>();
        try {
            ingests.forEach(ingest -> releasedOf(ingest).forEach(piece -> {
                if (unwanted.add(piece) && unwanted.size() == REMOVED_AT_ONCE) {
                    remove(unwanted);
                }
            }));
            remove(unwanted);
            unknownIngests.endSweep(hasCaughtUp);
        } catch (RuntimeException e) {
            allAreDue.set(true);
            throw e;
        }
    }

    private Stream<UUID> allIngests() {
        due.clear();
        return store.ingests();
    }

    private void markDue(UUID ingest) {
        if (due.size() < MAX_NOTED) {
            due.add(ingest);
        } else {
            allAreDue.set(true);
        }
    }

    /** A hinted copy may end at any time, by a handoff that timed out or that was proposed before a restart. */
    void recheckHintedCopies() {
        hintedCopies.removeIf(hintedCopy -> {
            boolean hasChanged =
                    hintedTiles(hintedCopy.ingest(), hintedCopy.batch()).hashCode() != hintedCopy.tilesHash();
            if (hasChanged) {
                markDue(hintedCopy.batch().ingest());
            }
            return hasChanged;
        });
        if (hintedCopies.size() < MAX_NOTED && hasUnwatchedHintedCopies.getAndSet(false)) {
            allAreDue.set(true);
        }
    }

    private void noteMap() {
        if (!hasCaughtUp && isReady.getAsBoolean()) {
            hasCaughtUp = true;
            allAreDue.set(true);
        }
        TileMap now = catalog.tileMap();
        MapDifference difference = now.differenceFor(self, map);
        if (difference.hasMoves()) {
            allAreDue.set(true);
        } else if (!allAreDue.get()) {
            catalog.ingestsAround(difference.splitTiles())
                    .forEach(ingest ->
                            markDue(ingest.batches().iterator().next().id().ingest()));
        }
        map = now;
    }

    private void noteBackups() {
        long now = backups.placesReleased();
        if (now != placesReleased) {
            allAreDue.set(true);
        }
        placesReleased = now;
    }

    private void noteHalos() {
        Map<DatasetId, Halos> now = currentHalos();
        if (differFromNoted(now)) {
            allAreDue.set(true);
        }
        halos = now;
    }

    private Map<DatasetId, Halos> currentHalos() {
        return catalog.datasets().stream().collect(Collectors.toMap(Dataset::id, Halos::of));
    }

    private boolean differFromNoted(Map<DatasetId, Halos> now) {
        return !Maps.difference(halos, now).entriesDiffering().isEmpty();
    }

    private Stream<Unwanted> releasedOf(UUID ingest) {
        // First, so that a piece which arrives from now on makes it due again.
        due.remove(ingest);
        IngestState state = ingestRegistry.stateOf(ingest);
        if (unknownIngests.spares(ingest, state)) {
            leaseMonitor.forget(ingest);
        } else {
            leaseMonitor.note(ingest, state);
        }
        // The store may be ahead of the view, whose tile map may then be older than the commit.
        if (state instanceof IngestState.Open
                || (state instanceof IngestState.Committed(long serial) && serial > catalog.index())) {
            markDue(ingest);
            return Stream.empty();
        }
        if (!(state instanceof IngestState.Committed committed)) {
            return store.keysOf(ingest).map(key -> new Unwanted(key, Optional.empty(), /* isHeld= */ false));
        }
        Map<BatchId, Optional<DatasetId>> datasets = new HashMap<>();
        Predicate<PieceKey> isSurplus = surplusOf(committed, datasets);
        Predicate<PieceKey> isHeld = backups.heldAt(self, map, committed);
        LoadingCache<Integer, Optional<BatchRecord>> heirs = CacheBuilder.newBuilder()
                .maximumSize(1)
                .build(CacheLoader.from(number -> ingestRegistry.heirOf(committed, number)));
        Function<PieceKey, Optional<BatchId>> needed =
                key -> datasets.getOrDefault(key.batch(), Optional.empty()).isPresent()
                        ? Optional.of(key.batch())
                        : heirs.getUnchecked(key.batch().number())
                                .filter(heir -> TileSetWire.contains(
                                        heir.getFootprint(), map.tilings().baseOf(key.tile())))
                                .map(heir -> ModelWire.decode(heir.getId()));
        return store.keysOf(ingest)
                .filter(isSurplus)
                // A halo supplement can be gathered again.
                .map(key -> new Unwanted(
                        key,
                        key.supplement().equals(Halo.NONE) ? needed.apply(key) : Optional.empty(),
                        isHeld.test(key)))
                .filter(piece -> !piece.isHeld()
                        || piece.needed().equals(Optional.of(piece.key().batch())));
    }

    /** @param datasets gets the dataset of the batch that was tested last, which is empty if that has been removed */
    private Predicate<PieceKey> surplusOf(IngestState.Committed ingest, Map<BatchId, Optional<DatasetId>> datasets) {
        Map<BatchId, Set<Tile>> hinted = new HashMap<>();
        Map<Integer, Boolean> placed = new HashMap<>();
        return key -> {
            // Keys come batch by batch, and an ingest may have hinted copies of millions of tiles.
            if (!datasets.containsKey(key.batch())) {
                datasets.clear();
                hinted.clear();
            }
            Optional<DatasetId> dataset =
                    datasets.computeIfAbsent(key.batch(), batch -> ingestRegistry.datasetOf(ingest, batch.number()));
            if (dataset.isEmpty()) {
                return true;
            }
            boolean isPlaced = key.tile().isTimeless()
                    && placed.computeIfAbsent(key.batch().number(), batch -> ingestRegistry.isPlaced(ingest, batch));
            boolean isKept = !hasCaughtUp
                    || map.isOnEveryNodeAt(self.site(), key.tile(), isPlaced)
                    || map.keeps(self, key.tile());
            if (!key.supplement().equals(Halo.NONE)) {
                Halos current = halos.get(dataset.get());
                return !isKept || (hasCaughtUp && current != null && !current.need(key.supplement()));
            }
            return !isKept
                    && !hinted.computeIfAbsent(key.batch(), batch -> watchHintedCopy(ingest, batch))
                            .contains(key.tile());
        };
    }

    private Set<Tile> watchHintedCopy(IngestState.Committed ingest, BatchId batch) {
        List<Tile> tiles = hintedTiles(ingest, batch);
        if (!tiles.isEmpty() && hintedCopies.size() < MAX_NOTED) {
            hintedCopies.add(new WatchedHintedCopy(ingest, batch, tiles.hashCode()));
        } else if (!tiles.isEmpty()) {
            hasUnwatchedHintedCopies.set(true);
        }
        return Set.copyOf(tiles);
    }

    private List<Tile> hintedTiles(IngestState.Committed ingest, BatchId batch) {
        return ingestRegistry.hintedTiles(self, ingest, batch.number());
    }

    /** The one place where a node deletes pieces. */
    private void remove(List<Unwanted> unwanted) {
        List<StrayPieces.Stray> strays = unwanted.stream()
                .flatMap(piece ->
                        piece
                                .needed()
                                .map(batch -> new StrayPieces.Stray(piece.key(), batch, !piece.isHeld()))
                                .stream())
                .toList();
        // These need not wait for other nodes, and a full disk may be waiting for them.
        delete(unwanted.stream()
                .filter(piece -> !piece.isStray())
                .map(Unwanted::key)
                .toList());
        if (!strays.isEmpty()) {
            Map<PieceKey, StrayPieces.Copies> copies = strayPieces.judge(map, strays);
            List<PieceKey> proven = new ArrayList<>();
            int open = 0;
            for (Unwanted piece : Iterables.filter(unwanted, Unwanted::isStray)) {
                StrayPieces.Copies its = copies.get(piece.key());
                if (its == StrayPieces.Copies.ENOUGH && !piece.isHeld()) {
                    proven.add(piece.key());
                } else if (its == StrayPieces.Copies.NONE || !piece.isHeld()) {
                    open++;
                    if (unsettled.size() <= MAX_NOTED) {
                        unsettled.add(piece.key().batch().ingest());
                    }
                }
            }
            sweepsToNextJudgement += open / JUDGED_AGAIN_A_SWEEP;
            delete(proven);
        }
        unwanted.clear();
    }

    private void delete(List<PieceKey> keys) {
        if (keys.isEmpty()) {
            return;
        }
        // A widening that has begun since the halos were noted may have stored some of these.
        if (!differFromNoted(currentHalos()) && removals.runIfMapIsCurrent(map, () -> store.remove(keys))) {
            LOG.info("Removed {} pieces that are no longer needed here", keys.size());
        } else {
            keys.forEach(key -> markDue(key.batch().ingest()));
        }
    }
}

package org.trixel.catalog.placement;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tilings;

/**
 * The placement table: which tiles exist, and which nodes, the <i>holders</i>, keep each, for all datasets alike.
 * Ingests send pieces by it, jobs choose the nodes that scan by it, and repair learns from it what a node should have.
 * Immutable; each change in the catalog makes a new map.
 *
 * <p>It works like the hash slots of Redis Cluster. A base tile of any of the {@link Tilings} hashes to one of {@link #SLOTS}
 * slots, and a table lists each slot's holders. A {@link TileSplit} replaces a tile with smaller ones, and names their
 * slots. The tiles that jobs and ingests use are the <i>leaves</i>: those that have not been split.
 *
 * <p>A move or a split is <i>pending</i> while its new holders fetch their copies, and takes effect when it is
 * <i>switched</i>. Stored data is found by this map, so a change to the hash loses it.
 */
public final class TileMap {
    public static final int SLOTS = 4096;

    private final Federation federation;
    private final long index;
    private final List<List<Member>> holdersBySlot;
    private final NavigableMap<Integer, List<Member>> moves;
    private final SplitIndex splits;
    private final Supplier<Map<Member, Long>> slotsKept =
            Suppliers.memoize(() -> Collections.unmodifiableMap(countSlotsKept()));

    private final Supplier<Set<String>> wholeSites = Suppliers.memoize(this::findWholeSites);

    /** Where a walk down from the base tile towards another ends. */
    private record Place(Tile tile, int slot, boolean isPending, List<Tile> above) {}

    private TileMap(
            Federation federation,
            long index,
            List<List<Member>> holdersBySlot,
            NavigableMap<Integer, List<Member>> moves,
            SplitIndex splits) {
        this.federation = federation;
        this.index = index;
        this.holdersBySlot = holdersBySlot;
        this.moves = Collections.unmodifiableNavigableMap(moves);
        this.splits = splits;
    }

    /** As it is when the federation is bootstrapped. */
    public static TileMap of(Federation initialMembers) {
        return new TileMap(
                initialMembers,
                0,
                InitialPlacement.bySlot(initialMembers),
                new TreeMap<>(),
                new SplitIndex(initialMembers.tilings()));
    }

    /** The index of the log entry that changed the map last. */
    public long index() {
        return index;
    }

    public Federation federation() {
        return federation;
    }

    public Tilings tilings() {
        return federation.tilings();
    }

    /** The leaves into which a tile has been split; itself, if it has not. */
    public List<Tile> leaves(Tile tile) {
        return leaves(tile, _ -> true);
    }

    /** Leaves out the smaller tiles that are not wanted, with all that they were split into. */
    public List<Tile> leaves(Tile tile, Predicate<Tile> wanted) {
        TileSplit split = splits.of(tile);
        return split == null || split.isPending()
                ? List.of(tile)
                : split.children().stream()
                        .filter(wanted)
                        .flatMap(child -> leaves(child, wanted).stream())
                        .toList();
    }

    /** The leaves that share cells with any tile, even one that this map does not know. */
    public List<Tile> leavesOver(Tile tile) {
        return leaves(tilings().baseOf(tile), tile::overlaps);
    }

    /** The smallest tile that contains any tile, among the leaves and the tiles that they were split from. */
    public Tile around(Tile tile) {
        Place place = placeOf(tile);
        return place.isPending() ? place.above().getLast() : place.tile();
    }

    public boolean isLeaf(Tile tile) {
        Place place = placeOf(tile);
        return place.tile().equals(tile) && !place.isPending() && !isSplit(tile);
    }

    /** Whether it was a leaf once, and its children have taken its place. */
    public boolean isSplit(Tile tile) {
        TileSplit split = splits.of(tile);
        return split != null && !split.isPending();
    }

    /** The tiles from which one was split, or is being split; the smallest first. */
    public List<Tile> lineage(Tile tile) {
        Place place = placeOf(tile);
        return Stream.concat(Stream.of(place.tile()), place.above().reversed().stream())
                .filter(larger -> !larger.equals(tile))
                .toList();
    }

    public Optional<TileSplit> splitOf(Tile tile) {
        return Optional.ofNullable(splits.of(tile));
    }

    /** The pending splits, in order of their tiles, as are the {@link #splits}. */
    public List<TileSplit> pendingSplits() {
        return splits.pending();
    }

    public Stream<TileSplit> splits() {
        return splits.all();
    }

    public long heapBytesOfSplits() {
        return splits.heapBytes();
    }

    /** The pending moves: each moving slot's next holders. */
    public NavigableMap<Integer, List<Member>> moves() {
        return moves;
    }

    /** A tile's slot. For a tile that this map does not know, it is the slot of the smallest tile around it. */
    public int slotOf(Tile tile) {
        return placeOf(tile).slot();
    }

    /**
     * A tile's holders, site by site. The first at each site is spread evenly over its nodes, and so is the one to ask
     * first.
     */
    public List<Member> holders(Tile tile) {
        return holdersOfSlot(slotOf(tile));
    }

    public List<Member> holdersOfSlot(int slot) {
        return holdersBySlot.get(slot);
    }

    /** How many slots each node holds, or will when the pending moves are switched. Nodes without any are left out. */
    public Map<Member, Long> slotsKept() {
        return slotsKept.get();
    }

    /** The sites that have a holder of every slot. */
    public Set<String> wholeSites() {
        return wholeSites.get();
    }

    private Set<String> findWholeSites() {
        return federation.sites().stream()
                .filter(site -> IntStream.range(0, SLOTS).allMatch(slot -> isAt(site, slot)))
                .collect(ImmutableSet.toImmutableSet());
    }

    private Map<Member, Long> countSlotsKept() {
        return IntStream.range(0, SLOTS)
                .boxed()
                .flatMap(slot -> Stream.concat(
                                holdersOfSlot(slot).stream(), moves.getOrDefault(slot, List.of()).stream())
                        .distinct())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
    }

    /**
     * Whether a move adds holders beside an absent one, and takes none away. It releases no copy, so it is safe even while
     * too few nodes are up to prove the copy rule, as when another site is down.
     */
    public boolean onlyMakesUp(int slot, List<Member> next) {
        List<Member> present = holdersOfSlot(slot);
        return next.size() > present.size()
                && next.containsAll(present)
                && present.stream().anyMatch(federation::isAbsent);
    }

    /** Whether a node is one of a leaf's holders. */
    public boolean holds(Member node, Tile tile) {
        return holders(tile).contains(node) && isLeaf(tile);
    }

    /** Whether a node holds a tile, or will when the pending changes are switched. */
    public boolean keeps(Member node, Tile tile) {
        Place place = placeOf(tile);
        return place.tile().equals(tile) && keepsSlot(node, place.slot()) && !isSplit(tile);
    }

    /**
     * Whether every node of a site keeps a batch's piece of a tile. A join takes its partners from its own site. So where
     * there are over three sites, a placed tile lies on every node of those that have none of its holders.
     * A batch that is not placed keeps its base tiles on every node after a split, and its leaves on their holders too.
     *
     * @param isPlaced as {@link TimelessPlacement} has decided for the batch
     */
    public boolean isOnEveryNodeAt(String site, Tile tile, boolean isPlaced) {
        if (!tile.isTimeless()) {
            return false;
        }
        Place place = placeOf(tile);
        return place.tile().equals(tile)
                && (isPlaced
                        ? !isSplit(tile) && !isAt(site, place.slot())
                        : place.above().isEmpty());
    }

    private boolean isAt(String site, int slot) {
        return holdersOfSlot(slot).stream().anyMatch(holder -> holder.site().equals(site));
    }

    /** A tile's leaves, and the children of those whose split is pending. */
    public Stream<Tile> leavesNowAndNext(Tile tile) {
        TileSplit split = splits.of(tile);
        if (split == null) {
            return Stream.of(tile);
        }
        Stream<Tile> below = split.children().stream().flatMap(this::leavesNowAndNext);
        return split.isPending() ? Stream.concat(Stream.of(tile), below) : below;
    }

    /** A site's holders of the tile, then its other active nodes in the order in which to try them as handoff nodes. */
    public List<Member> candidates(Tile tile, String site) {
        int slot = slotOf(tile);
        List<Member> others = new ArrayList<>(federation.membersAt(site));
        List<Member> candidates = new ArrayList<>(holdersOfSlot(slot));
        candidates.removeIf(holder -> !holder.site().equals(site));
        // A timeless tile may lie on every node, draining or not.
        others.removeIf(other -> candidates.contains(other) || !(federation.isActive(other) || tile.isTimeless()));
        Collections.rotate(others, slot);
        candidates.addAll(others);
        return candidates;
    }

    /**
     * The nodes that are to take further copies of a tile: the first of those that are {@linkplain #isWellPlaced well
     * placed}, and others if those are too few.
     *
     * @param able some of a site's {@link #candidates}, in their order
     */
    public List<Member> takers(Tile tile, List<Member> able, Collection<Member> have, int count) {
        if (able.size() <= count) {
            return able;
        }
        List<Member> left = new ArrayList<>(able);
        List<Member> all = new ArrayList<>(have);
        for (int taken = 0; taken < count; taken++) {
            Member next = left.stream()
                    .filter(node -> isWellPlaced(node, tile, all))
                    .findFirst()
                    .orElseGet(left::getFirst);
            left.remove(next);
            all.add(next);
        }
        return all.subList(have.size(), all.size());
    }

    /** Whether a node is one of a tile's holders, or stands in a rack that has none of its copies. */
    public boolean isWellPlaced(Member node, Tile tile, Collection<Member> copies) {
        return new Racks(federation).beside(node, copies) == 0 || holders(tile).contains(node);
    }

    /** What a node keeps by one of the two maps and not by the other, or holds by one only. */
    public MapDifference differenceFor(Member node, TileMap other) {
        if (other == this) {
            return MapDifference.NONE;
        }
        boolean hasMoves = IntStream.range(0, SLOTS)
                .filter(slot -> !holdersOfSlot(slot).equals(other.holdersOfSlot(slot))
                        || moves.containsKey(slot)
                        || other.moves.containsKey(slot))
                .anyMatch(slot -> keepsSlot(node, slot) != other.keepsSlot(node, slot)
                        || isAt(node.site(), slot) != other.isAt(node.site(), slot)
                        || holdersOfSlot(slot).contains(node)
                                != other.holdersOfSlot(slot).contains(node));
        List<Tile> tiles = Stream.concat(splits.notIn(other.splits), other.splits.notIn(splits))
                // Any node may keep a timeless tile, or its leaves: see isOnEveryNodeAt.
                .filter(split -> split.tile().isTimeless()
                        || keepsSlot(node, slotOf(split.tile()))
                        || split.slots().stream().anyMatch(slot -> keepsSlot(node, slot)))
                .map(split -> tilings().baseOf(split.tile()))
                .distinct()
                .toList();
        return new MapDifference(hasMoves, tiles);
    }

    public TileMap at(long newIndex) {
        return new TileMap(federation, newIndex, holdersBySlot, moves, splits);
    }

    public TileMap withFederation(Federation present) {
        return present.equals(federation) ? this : new TileMap(present, index, holdersBySlot, moves, splits);
    }

    public TileMap withHolders(Map<Integer, List<Member>> changed) {
        List<List<Member>> table = new ArrayList<>(holdersBySlot);
        changed.forEach((slot, holders) -> table.set(slot, List.copyOf(holders)));
        return new TileMap(federation, index, table, moves, splits);
    }

    public TileMap withMoves(Map<Integer, List<Member>> added, Collection<Integer> removed) {
        NavigableMap<Integer, List<Member>> pending = new TreeMap<>(moves);
        removed.forEach(pending::remove);
        pending.putAll(added);
        return new TileMap(federation, index, holdersBySlot, pending, splits);
    }

    public TileMap withSplits(Collection<TileSplit> added, Collection<Tile> removed) {
        return new TileMap(federation, index, holdersBySlot, moves, splits.with(added, removed));
    }

    private boolean keepsSlot(Member node, int slot) {
        return holdersOfSlot(slot).contains(node)
                || moves.getOrDefault(slot, List.of()).contains(node);
    }

    private Place placeOf(Tile target) {
        Tile tile = tilings().baseOf(target);
        // A period's trixels take consecutive slots, which spreads even a single period evenly.
        long first = Hashing.murmur3_32_fixed().hashLong(tile.period().start()).asInt();
        int slot = Math.floorMod(first + tile.trixel().id(), SLOTS);
        boolean isPending = false;
        List<Tile> above = new ArrayList<>(0);
        for (TileSplit split = splits.of(tile); split != null; split = splits.of(tile)) {
            int child = split.indexOf(target);
            if (child < 0) {
                break;
            }
            above.add(tile);
            tile = split.child(child);
            slot = split.slots().get(child);
            isPending = split.isPending();
        }
        return new Place(tile, slot, isPending, above);
    }
}

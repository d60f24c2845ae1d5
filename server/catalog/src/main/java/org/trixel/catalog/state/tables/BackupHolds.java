package org.trixel.catalog.state.tables;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Backups;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.catalog.v1.HoldRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.ModelWire;

/**
 * Keeps the pieces that a backup of the catalog names, where it names them, for 7 days by the log's clock. While a backup
 * is that recent, whatever would release pieces also leaves a <i>hold</i>: the removal of a batch, the move of a slot
 * from a node, and the split of a tile. Nodes do not sweep held pieces, and pass them on to their slots' holders.
 */
public final class BackupHolds {
    public static final Duration KEPT = Duration.ofDays(7);

    /** From a backup's first entry to the copy of the state, any batch may come to be in it. */
    private static final long MAX_OPEN_MILLIS = Duration.ofMinutes(20).toMillis();

    private static final int MAX_OPEN = 16;
    private static final int ENDED_AT_ONCE = 1024;

    private BackupHolds() {}

    public static long apply(StateTransition transition, Command.NoteBackup note) {
        Head.Builder head = transition.head();
        Backups.Builder backups = head.getBackupsBuilder();
        if (!isOpen(head)) {
            backups.clearOpen();
        }
        switch (note.getKindCase()) {
            case BEGUN -> {
                if (backups.getOpenCount() == MAX_OPEN) {
                    keepOpen(backups, backups.getOpenList().stream().skip(1));
                }
                backups.addOpen(note.getBegun())
                        .setBegunIndex(head.getIndex())
                        .setBegunMillis(Math.max(head.getClockMillis(), backups.getBegunMillis() + 1));
            }
            case TAKEN -> {
                if (!backups.getOpenList().contains(note.getTaken())) {
                    throw new TrixelException(
                            ErrorCode.CATALOG_UNAVAILABLE,
                            "The backup was released, or took too long to begin. Take it again.");
                }
                keepOpen(backups, backups.getOpenList().stream().filter(id -> !id.equals(note.getTaken())));
                backups.setThroughSerial(head.getIndex());
            }
            case RELEASE_SEEN -> {
                if (note.getReleaseSeen() < backups.getBegunIndex()) {
                    throw new TrixelException(
                            ErrorCode.WRITE_CONFLICT,
                            "Another backup was taken meanwhile. Repeat the command if need be.");
                }
                backups.clearOpen().setReleasedMillis(backups.getBegunMillis());
            }
            case KIND_NOT_SET -> throw new IllegalArgumentException("it says nothing of a backup");
        }
        return 0;
    }

    /** For a recovery. The state that it keeps may be a backup's own, which was copied before the second entry. */
    public static void takeOpen(Head.Builder head) {
        if (isOpen(head)) {
            head.getBackupsBuilder().clearOpen().setThroughSerial(head.getIndex());
        }
    }

    private static void keepOpen(Backups.Builder backups, Stream<String> ids) {
        List<String> kept = ids.toList();
        backups.clearOpen().addAllOpen(kept);
    }

    /** For a batch that is being removed. */
    public static void holdBatch(StateTransition transition, BatchRecord batch) {
        if (hasBackedUpCells(transition, batch)) {
            hold(transition, batch);
        }
    }

    /**
     * For a compaction. A recovery keeps a survivor's catalog if it is later than the backup, however stale. That may name
     * this batch in place of the backup's own, so it is held too.
     */
    public static void holdCompacted(StateTransition transition, List<BatchRecord> sources, BatchRecord compacted) {
        if (Feature.FOLLOWING_HOLDS.isIn(transition.head().getFormat())
                && sources.stream().anyMatch(source -> hasBackedUpCells(transition, source))) {
            hold(transition, compacted);
        }
    }

    private static boolean hasBackedUpCells(StateTransition transition, BatchRecord batch) {
        return batch.getSerial() <= throughSerial(transition.head())
                || (Feature.FOLLOWING_HOLDS.isIn(transition.head().getFormat())
                        && areInUse(transition.head())
                        && transition
                                .store()
                                .get(keyOf(batch.getSerial(), batch.getId().getNumber()), HoldRecord.parser())
                                .isPresent());
    }

    private static void hold(StateTransition transition, BatchRecord batch) {
        hold(
                transition,
                keyOf(batch.getSerial(), batch.getId().getNumber()),
                Math.max(batch.getSerial(), throughSerial(transition.head())),
                ModelWire.decode(batch.getId()).ingest().toString());
    }

    /** For a slot that is moving away from a node. */
    public static void holdSlot(StateTransition transition, Member node, int slot) {
        hold(transition, keyOf(node, slot), throughSerial(transition.head()), "");
    }

    /** For a tile whose children are taking its place. */
    public static void holdTile(StateTransition transition, Tile tile) {
        hold(transition, keyOf(tile), throughSerial(transition.head()), "");
    }

    private static void hold(StateTransition transition, StoreKey key, long throughSerial, String ingest) {
        Head.Builder head = transition.head();
        long begun = head.getBackups().getBegunMillis();
        if (begun > lapsedThrough(head)) {
            HoldRecord.Builder hold =
                    HoldRecord.newBuilder().setBegunMillis(begun).setThroughSerial(throughSerial);
            transition.pendingWrites().put(key, hold.build());
            transition
                    .pendingWrites()
                    .put(
                            CatalogTable.HOLD_AGES.key.and(begun).and(key),
                            hold.setKey(key.toByteString()).setIngest(ingest).build());
        }
    }

    /** Whether a node must keep a piece that the present catalog does not ask of it. */
    public static boolean isHeld(StoreReader store, TileMap map, Member node, long serial, PieceKey piece) {
        return isHeldOnAnyNode(store, serial, piece) || anyHolds(store, serial, keyOf(node, map.slotOf(piece.tile())));
    }

    /** Whether its batch or its tile is held, so that whichever node has the piece keeps it. */
    public static boolean isHeldOnAnyNode(StoreReader store, long serial, PieceKey piece) {
        return anyHolds(store, serial, keyOf(serial, piece.batch().number()), keyOf(piece.tile()));
    }

    private static boolean anyHolds(StoreReader store, long serial, StoreKey... holds) {
        return Stream.of(holds)
                .flatMap(key -> store.get(key, HoldRecord.parser()).stream())
                .anyMatch(hold -> serial <= hold.getThroughSerial());
    }

    /** False if nothing is held, and nothing will be until the next backup. */
    public static boolean areInUse(HeadOrBuilder head) {
        return head.getBackups().getBegunIndex() > 0;
    }

    /** Ends some of the holds that have lapsed, and returns whether there are more. */
    public static boolean endLapsed(StateTransition transition) {
        Head.Builder head = transition.head();
        if (!areInUse(head)) {
            return false;
        }
        AtomicInteger ended = new AtomicInteger();
        transition
                .store()
                .scan(
                        CatalogTable.HOLD_AGES.key,
                        CatalogTable.HOLD_AGES.key.and(lapsedThrough(head) + 1),
                        (row, value) -> {
                            transition.pendingWrites().remove(row);
                            end(transition, KeyValueStore.parse(value, HoldRecord.parser()));
                            return ended.incrementAndGet() < ENDED_AT_ONCE;
                        });
        if (ended.get() < ENDED_AT_ONCE && head.getBackups().getBegunMillis() <= lapsedThrough(head)) {
            head.getBackupsBuilder().clearBegunIndex();
        }
        return ended.get() == ENDED_AT_ONCE;
    }

    /** A slot may have come back and left again, and so be held for a later backup. */
    private static void end(StateTransition transition, HoldRecord lapsed) {
        StoreKey key = StoreKey.of(lapsed.getKey().toByteArray());
        if (transition.store().get(key, HoldRecord.parser()).orElseThrow().getBegunMillis()
                != lapsed.getBegunMillis()) {
            return;
        }
        transition.pendingWrites().remove(key);
        if (lapsed.getIngest().isEmpty()) {
            Backups.Builder backups = transition.head().getBackupsBuilder();
            backups.setPlacesReleased(backups.getPlacesReleased() + 1);
        } else {
            transition.released().add(UUID.fromString(lapsed.getIngest()));
        }
    }

    private static long lapsedThrough(HeadOrBuilder head) {
        return Math.max(head.getBackups().getReleasedMillis(), head.getClockMillis() - KEPT.toMillis());
    }

    private static boolean isOpen(HeadOrBuilder head) {
        return head.getBackups().getOpenCount() > 0
                && head.getClockMillis() < head.getBackups().getBegunMillis() + MAX_OPEN_MILLIS;
    }

    private static long throughSerial(HeadOrBuilder head) {
        return isOpen(head) ? head.getIndex() : head.getBackups().getThroughSerial();
    }

    private static StoreKey keyOf(long serial, int number) {
        return CatalogTable.HOLDS.key.and(BatchTable.keyOf(serial, number));
    }

    private static StoreKey keyOf(Member node, int slot) {
        return CatalogTable.HOLDS.key.and(CatalogTable.HOLDERS.key).and(slot).and(node.name());
    }

    private static StoreKey keyOf(Tile tile) {
        return CatalogTable.HOLDS.key.and(TileMapTable.keyOf(tile));
    }
}

package org.trixel.disk;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.tile.PieceKey;
import org.trixel.piece.PieceBytes;

/**
 * The durable key-value store of the pieces on one node. Ingests and repair put pieces, scans open them, and sweeping
 * removes them. {@link DiskPieceStore} is the real one, and the simulation has another. Thread-safe, and an interrupted
 * caller does no harm to the others.
 */
public interface PieceStore extends AutoCloseable {
    /** Called on a thread of the store, which must not be held up. */
    interface Listener {
        /** Pieces of this ingest were put, even if whoever put them has stopped waiting. */
        default void added(UUID ingest) {}

        /** After corruption, any piece may have gone, and a removed one may be back. */
        default void rebuilt() {}

        /**
         * One of several disks has gone out of use, and what was said of its pieces is void. It follows {@link #rebuilt},
         * which all listeners have had by then.
         */
        default void lostDisk() {}

        /** So many bytes are about to be put, so temporary files on the same disk should give way. Called on the thread that puts. */
        default void makeRoom(long bytes) {}
    }

    /**
     * Returns once all of the pieces would survive a power loss. A key may be put again. Throws {@link
     * ErrorCode#DISK_FULL} rather than use the disk's reserve, or {@link ErrorCode#IO_FAILURE}; any of the pieces may
     * then be present, each one whole.
     */
    void put(Map<PieceKey, byte[]> pieces);

    /** Whether there is room for pieces beyond the reserve: any at all, or after a refused put, enough for that put. */
    boolean hasRoom();

    /** As {@link #hasRoom}, for temporary files in the node's own folder. Listed disks have no say in that. */
    default boolean hasRoomInFolder() {
        return hasRoom();
    }

    /** False if all its listed disks have failed. It then has no room, but is not full. */
    default boolean hasWorkingDisk() {
        return true;
    }

    default boolean isFull() {
        return hasWorkingDisk() && !hasRoom();
    }

    /** False for a piece that is in {@link #doubt}. */
    boolean has(PieceKey key);

    /**
     * A piece that was lost is absent, or throws {@link ErrorCode#CORRUPT_DATA} here or when it is read. One that is
     * removed while it is open still reads the same, or throws {@link ErrorCode#DATA_UNAVAILABLE}. One that is in doubt
     * opens too, since its checksums guard what is read.
     */
    Optional<PieceBytes> open(PieceKey key);

    /**
     * Starts to bring the start of a piece into memory, so that opening it later need not wait. It is only advice.
     *
     * @param bytes takes the piece's length, and says how much of it to fetch
     */
    default void prefetch(PieceKey key, IntUnaryOperator bytes) {}

    /** The ingests that have pieces here. Lazy: changes made meanwhile may or may not show. */
    Stream<UUID> ingests();

    /** The keys of an ingest's pieces, batch by batch. Lazy, like {@link #ingests}. */
    Stream<PieceKey> keysOf(UUID ingest);

    /**
     * Counts a piece that could not be read or understood as missing, until it is put again or trusted. Its bytes stay,
     * since the fault may pass and this may be the last copy.
     */
    void doubt(PieceKey key);

    /** Counts a piece that was in doubt, and has since passed every check, as present again. */
    void trust(PieceKey key);

    /** Returns once the pieces would stay absent after a power loss. Their space returns with {@link #reclaimSpace}. */
    void remove(Collection<PieceKey> keys);

    /** Reloads a failed index, and frees dead space. For one thread, to call often: it mostly has nothing to do. */
    void reclaimSpace();

    /** As {@link #reclaimSpace}, but it leaves a little dead space for later, unless the disk is full. */
    default void reclaimSpaceIfWasteful() {
        reclaimSpace();
    }

    /** The last that was noted, or an earlier one after a crash. A store need not keep any. */
    default ScrubMark scrubMark() {
        return ScrubMark.NONE;
    }

    default void noteScrubMark(ScrubMark mark) {}

    /** The file that says, while it exists, that the disks have pieces from after the node's folder and its catalog. */
    default Optional<Path> olderFolderMark() {
        return Optional.empty();
    }

    default void clearOlderFolderMark() {}

    void listen(Listener listener);

    /** The bytes of each tile's pieces, as they are now. */
    TileSizes sizes();

    /** The bytes that it takes on the disk, dead space included. */
    long bytesStored();

    /** Each disk that is meant for pieces. A store need not name any. */
    default List<DiskReport> disks() {
        return List.of();
    }

    @Override
    void close();
}

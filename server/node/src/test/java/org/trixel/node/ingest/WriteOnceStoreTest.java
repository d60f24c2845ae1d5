package org.trixel.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.PieceStore;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.SamplePiece;
import org.trixel.piece.PieceWriter;

class WriteOnceStoreTest {
    private static final BatchId BATCH = new BatchId(new UUID(1, 2), 0);
    private static final PieceKey KEY = new PieceKey(BATCH, Tile.timeless(new Trixel(128)));
    private static final PieceKey NEW_KEY = new PieceKey(BATCH, Tile.timeless(new Trixel(129)));
    private static final byte[] FIRST = SamplePiece.bytes();
    private static final byte[] OTHER = new PieceWriter().toBytes();

    private PieceStore disk;
    private LocalPieces pieces;
    private WriteOnceStore store;
    private boolean hasCommitted;

    @BeforeEach
    void open(@TempDir Path folder) {
        disk = DiskPieceStore.open(folder);
        pieces = new LocalPieces(disk);
        store = new WriteOnceStore(pieces, _ -> hasCommitted);
    }

    @AfterEach
    void close() {
        disk.close();
    }

    @Test
    void aRepeatIsTakenAndOtherBytesAreNot() {
        store.put(BATCH, Map.of(KEY, FIRST));
        store.put(BATCH, Map.of(KEY, FIRST.clone()));
        assertThatThrownBy(() -> store.put(BATCH, Map.of(KEY, OTHER, NEW_KEY, OTHER)))
                .hasMessageContaining("write-once");
        assertThat(pieces.readIntact(KEY)).hasValue(FIRST);
        assertThat(pieces.has(NEW_KEY)).isFalse();
    }

    @Test
    void aRepeatTakesNoMoreOfTheDisk() {
        store.put(BATCH, Map.of(KEY, FIRST));
        long stored = disk.bytesStored();
        store.put(BATCH, Map.of(KEY, FIRST.clone()));
        assertThat(disk.bytesStored()).isPositive().isEqualTo(stored);
    }

    @Test
    void aRepeatIsWrittenBehindCancelledPutsThatMayStillLand() {
        Queue<Map<PieceKey, byte[]>> queued = new ArrayDeque<>();
        AtomicBoolean cancels = new AtomicBoolean(true);
        store = new WriteOnceStore(new LocalPieces(behind(queued, cancels)), _ -> false);
        for (byte[] piece : List.of(FIRST, OTHER)) {
            assertThatThrownBy(() -> store.put(BATCH, Map.of(KEY, piece))).isInstanceOf(TrixelException.class);
        }
        cancels.set(false);
        disk.put(queued.remove());

        store.put(BATCH, Map.of(KEY, FIRST));
        queued.forEach(disk::put);
        assertThat(pieces.readIntact(KEY)).hasValue(FIRST);

        long stored = disk.bytesStored();
        store.put(BATCH, Map.of(KEY, FIRST));
        assertThat(disk.bytesStored()).isEqualTo(stored);
    }

    /** The disk, with a queue in which cancelled puts stay until one that is not cancelled comes after them. */
    private PieceStore behind(Queue<Map<PieceKey, byte[]>> queued, AtomicBoolean cancels) {
        return Reflection.newProxy(PieceStore.class, (_, method, arguments) -> {
            if (!method.getName().equals("put")) {
                return method.invoke(disk, arguments);
            }
            queued.add(Map.of(KEY, (byte[]) ((Map<?, ?>) arguments[0]).get(KEY)));
            if (cancels.get()) {
                throw new TrixelException(ErrorCode.CANCELLED, "Cancelled.");
            }
            queued.forEach(disk::put);
            queued.clear();
            return null;
        });
    }

    @Test
    void aPieceThatIsStillOnItsWayToTheDiskCounts() {
        AtomicBoolean hasRaced = new AtomicBoolean();
        // The question comes after the first put's claim, and before its write.
        store = new WriteOnceStore(pieces, _ -> {
            if (!hasRaced.getAndSet(true)) {
                assertThatThrownBy(() -> store.put(BATCH, Map.of(KEY, OTHER))).hasMessageContaining("write-once");
                store.put(BATCH, Map.of(KEY, FIRST.clone()));
            }
            return false;
        });
        store.put(BATCH, Map.of(KEY, FIRST));
        assertThat(hasRaced).isTrue();
        assertThat(pieces.readIntact(KEY)).hasValue(FIRST);
    }

    @Test
    void aCorruptPieceIsReplacedUntilTheCommit() {
        byte[] damaged = FIRST.clone();
        damaged[damaged.length - 1] ^= 1;
        pieces.put(Map.of(KEY, damaged));
        store.put(BATCH, Map.of(KEY, FIRST));
        assertThat(pieces.readIntact(KEY)).hasValue(FIRST);

        hasCommitted = true;
        pieces.put(Map.of(KEY, damaged));
        assertThatThrownBy(() -> store.put(BATCH, Map.of(KEY, OTHER))).hasMessageContaining("has committed");
    }

    @Test
    void aCommittedIngestTakesOnlyRepeatsOfWhatIsHere() {
        store.put(BATCH, Map.of(KEY, FIRST));
        hasCommitted = true;
        store.put(BATCH, Map.of(KEY, FIRST));
        assertThatThrownBy(() -> store.put(BATCH, Map.of(NEW_KEY, FIRST))).hasMessageContaining("has committed");
        assertThat(pieces.has(NEW_KEY)).isFalse();
    }
}

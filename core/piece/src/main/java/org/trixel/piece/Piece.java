package org.trixel.piece;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.value.FrameReader;

/**
 * Reads a piece: the immutable, columnar file that holds the cells which one batch of an ingest gave one tile, with
 * their halo. Pieces are the unit of replication, repair and storage.
 *
 * <p>Opening a piece reads only its header. A scan then asks for its {@link #patches}, which read their blocks on
 * demand. {@code docs/reference/storage-format.md} describes the bytes. Thread-safe. Any corruption is reported as
 * {@link ErrorCode#CORRUPT_DATA}.
 */
public final class Piece {
    /** Opening a piece reads this much at once, which mostly has the whole header. It is about a page of a disk. */
    public static final int HEAD_BYTES = 4000;

    /** A shorter block takes less heap as a copy. */
    private static final int MIN_PLACEHOLDER_BYTES = 128;

    private final PieceBytes bytes;
    private final PieceHeader header;

    Piece(PieceBytes bytes, PieceHeader header) {
        this.bytes = bytes;
        this.header = header;
    }

    /** Reads and verifies the header alone. */
    public static Piece open(PieceBytes bytes) {
        return open(bytes, Integer.MAX_VALUE);
    }

    /** For an untrusted piece. A header takes up to 50 times its length in the heap. */
    public static Piece open(PieceBytes bytes, int maxHeaderBytes) {
        return new Piece(bytes, PieceHeader.read(bytes, maxHeaderBytes));
    }

    /** Likewise, but of a grid's piece with a great many patches it keeps only those that overlap a box. */
    public static Piece openWithin(PieceBytes bytes, Dataset dataset, Box places) {
        return new Piece(
                bytes,
                PieceHeader.readWithin(
                        bytes,
                        box -> !(dataset.schema().geometry() instanceof RectilinearGrid grid)
                                || box.extentOn(grid).overlaps(places)));
    }

    /** False if {@link #openWithin} has left patches out. */
    public boolean isWhole() {
        return header.isWhole();
    }

    /**
     * Marks a tile's piece, in place, as standing for that of a smaller tile, which would be too large to store.
     * {@code PieceSplitter.lazily} reads it.
     */
    public static byte[] markUncut(byte[] piece) {
        ByteBuffer.wrap(piece).order(ByteOrder.LITTLE_ENDIAN).putInt(PieceHeader.UNCUT_MAGIC);
        return piece;
    }

    /** As {@link #isUncut}, without reading the header. */
    public static boolean isMarkedUncut(byte[] piece) {
        return ByteBuffer.wrap(piece).order(ByteOrder.LITTLE_ENDIAN).getInt() == PieceHeader.UNCUT_MAGIC;
    }

    /** Whether it has the cells of a larger tile than the one that it is stored for. It then gives no patches. */
    public boolean isUncut() {
        return header.isUncut();
    }

    /** An uncut piece as that of its larger tile, and any other as it is. */
    public Piece unmarked() {
        return new Piece(bytes, header.unmarked());
    }

    /** Its bytes as they are stored. */
    public int length() {
        return bytes.length();
    }

    /** Returns the piece to be read by a plan, which counts the bytes. */
    public Piece readBy(ReadPlan plan) {
        return new Piece(plan.open(bytes, header.bytesRead()), header);
    }

    /** Roughly the size of its header in the heap. */
    public int bytesHeld() {
        return Math.clamp(header.bytesHeld(), 0, Integer.MAX_VALUE);
    }

    /**
     * Checks every checksum and every bound. It holds one patch at a time, since a halo supplement may have millions.
     */
    public static void verify(byte[] bytes) {
        verify(PieceBytes.of(bytes));
    }

    /** Likewise, reading a block at a time. */
    public static void verify(PieceBytes piece) {
        PieceHeader.forEachPatch(piece, (entry, steps) -> verify(piece, entry, steps));
    }

    /**
     * Returns the patches, owned and halo, without their hidden steps. No cell is in two of them at one step, but
     * several may lie in one rectangle of a grid. Each call gives patches of its own, and reads nothing.
     *
     * @param unitIsVisible takes a unit's index among the units of its ingest
     */
    public List<Patch> patches(Dataset dataset, IntPredicate unitIsVisible) {
        return patches(dataset, unitIsVisible, _ -> true);
    }

    /** Leaves out the steps that are not wanted, too. */
    public List<Patch> patches(Dataset dataset, IntPredicate unitIsVisible, Predicate<IngestUnit> wanted) {
        Corruption.check(!isUncut(), "it has the cells of a larger tile");
        Schema schema = dataset.schema();
        int layers = schema.layerCount();
        List<VisibleSteps> stepLists = header.stepLists().stream()
                .map(steps -> VisibleSteps.of(
                        steps, schema, step -> wanted.test(step.unit()) && unitIsVisible.test(step.index())))
                .toList();
        List<Patch> patches = new ArrayList<>(header.patches().size());
        StoredGridPatch last = null;
        for (PatchEntry entry : header.patches()) {
            Corruption.check(
                    suits(entry, schema.geometry(), layers),
                    "it has another geometry, or other layers, than its dataset");
            VisibleSteps steps = stepLists.get(entry.steps());
            if (steps.entries().isEmpty()) {
                continue;
            }
            if (schema.geometry() instanceof RectilinearGrid grid) {
                last = new StoredGridPatch(bytes, entry, steps, grid, last);
                patches.add(last);
            } else {
                patches.add(new StoredPointPatch(bytes, entry, steps));
            }
        }
        return patches;
    }

    /** One piece with the patches of several, as they are. Long blocks are copied once, straight to their places. */
    public static byte[] concatenate(List<byte[]> pieces) {
        PieceWriter writer = new PieceWriter();
        IdentityHashMap<byte[], ByteBuffer> placeholders = new IdentityHashMap<>();
        for (byte[] bytes : pieces) {
            PieceBytes source = PieceBytes.of(bytes);
            PieceHeader.forEachPatch(source, (entry, steps) -> {
                List<BlockParts> blocks = new ArrayList<>(entry.blockCount());
                for (int block = 0; block < entry.blockCount(); block++) {
                    int start = entry.start(source, block);
                    int length = entry.end(source, block) - start;
                    BlockBounds bounds = entry.bounds(source, block);
                    if (length < MIN_PLACEHOLDER_BYTES) {
                        blocks.add(BlockParts.of(source.read(start, length)).withBounds(bounds));
                    } else {
                        blocks.add(BlockParts.placeholder(length, bounds));
                        placeholders.put(blocks.getLast().parts().getFirst(), ByteBuffer.wrap(bytes, start, length));
                    }
                }
                writer.add(new EncodedPatch(entry.isOwned(), entry.shape(), steps, blocks));
            });
        }
        MemoryAccount.current().add(MemoryUse.PIECES, writer.size());
        List<byte[]> parts = writer.toParts();
        Function<byte[], ByteBuffer> content = part -> placeholders.getOrDefault(part, ByteBuffer.wrap(part));
        ByteBuffer whole = ByteBuffer.allocate(
                parts.stream().map(content).mapToInt(ByteBuffer::remaining).sum());
        parts.stream().map(content).forEach(whole::put);
        return whole.array();
    }

    private static boolean suits(PatchEntry entry, Geometry geometry, int layers) {
        boolean suitsGeometry = switch (entry.shape()) {
            case GridShape _ -> geometry instanceof RectilinearGrid;
            case PointShape points ->
                points.hasTimes() ? geometry instanceof Geometry.Swath : geometry instanceof Geometry.CurvilinearGrid;
        };
        return suitsGeometry && entry.blockCount() == entry.shape().leadingBlocks() + layers;
    }

    private static void verify(PieceBytes bytes, PatchEntry entry, PatchSteps steps) {
        if (entry.shape() instanceof PointShape shape) {
            PointBuffer points = new PointBuffer(shape.cellCount()).load(bytes, entry);
            points.times();
            points.indexesInFile();
            shape.verifyDigest(entry.readBlock(bytes, 0));
        }
        int frameCount = steps.entries().size();
        for (int block = entry.shape().leadingBlocks(); block < entry.blockCount(); block++) {
            FrameReader frames = new FrameReader(
                    entry.readBlock(bytes, block), frameCount, entry.shape().cells());
            IntStream.range(0, frameCount).forEach(frame -> frames.at(frame).verify());
        }
    }
}

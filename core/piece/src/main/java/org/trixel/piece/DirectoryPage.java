package org.trixel.piece;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;

/**
 * A page of the directory of a piece of format 4: up to {@link #MAX_PATCHES} patches, and where the {@link BlockIndex}
 * of each of their layers lies. An index is read when it is first needed, and then kept. {@link PageWriter} writes a
 * page. Thread-safe.
 */
final class DirectoryPage implements BlockTable {
    /** A tile of a grid of a tenth of a degree mostly has one page. */
    static final int MAX_PATCHES = 512;

    /** What the header says of a page. */
    record Summary(boolean hasPoints, int blockCount, PatchBox box, int length) {
        static final int MAX_BYTES = 32;

        void write(ByteWriter out) {
            out.writeByte(hasPoints ? 1 : 0);
            out.writeVarint(blockCount);
            box.write(out);
            out.writeVarint(length);
        }

        static Summary read(ByteReader in, int pieceLength) {
            int leadingBlocks = in.readBetween(0, 1);
            int blockCount = in.readBetween(leadingBlocks, pieceLength / Integer.BYTES - 1);
            return new Summary(
                    leadingBlocks == 1,
                    blockCount,
                    PatchBox.read(in),
                    in.readBetween((blockCount + 1) * Integer.BYTES, pieceLength));
        }
    }

    private final int patchCount;
    private final int[] indexStarts;

    /** A race only reads one twice: its fields are final. */
    private final @Nullable BlockIndex[] indexes;

    private DirectoryPage(int patchCount, int[] indexStarts) {
        this.patchCount = patchCount;
        this.indexStarts = indexStarts;
        this.indexes = new BlockIndex[indexStarts.length];
    }

    /** Verifies a page, and returns its patches. */
    static List<PatchEntry> read(Summary summary, byte[] bytes, List<PatchSteps> stepLists, int pieceLength) {
        int checked = summary.length() - Integer.BYTES;
        Corruption.checkChecksum(
                "directory", LittleEndian.intAt(bytes, checked), LittleEndian.checksum(bytes, 0, checked));
        ByteReader in = new ByteReader(bytes, 0, checked);
        int[] indexStarts = new int[summary.blockCount()];
        for (int block = 0; block < indexStarts.length; block++) {
            indexStarts[block] = in.readInt();
        }
        DirectoryPage page = new DirectoryPage(in.readBetween(1, MAX_PATCHES), indexStarts);
        for (int indexStart : indexStarts) {
            Corruption.check(
                    indexStart >= 0 && indexStart <= pieceLength - BlockIndex.length(page.patchCount),
                    "it is cut short");
        }
        List<PatchShape> shapes = ShapeTables.read(in.readPart(), summary.hasPoints());
        for (PatchShape shape : shapes) {
            Corruption.check(summary.box().covers(PatchBox.of(shape)), "a patch lies outside its page's box");
        }
        List<PatchEntry> patches = new ArrayList<>(page.patchCount);
        for (int patch = 0; patch < page.patchCount; patch++) {
            int shapeAndOwned = in.readBetween(0, 2 * shapes.size() - 1);
            PatchShape shape = shapes.get(shapeAndOwned / 2);
            int steps = in.readBetween(0, stepLists.size() - 1);
            PatchEntry.checkSuit(shape, stepLists.get(steps));
            patches.add(new PatchEntry(shapeAndOwned % 2 == 1, shape, steps, page, patch));
        }
        in.expectEnd();
        return patches;
    }

    @Override
    public int blockCount() {
        return indexStarts.length;
    }

    @Override
    public int start(PieceBytes bytes, int patch, int block) {
        return index(bytes, block).start(patch);
    }

    @Override
    public int end(PieceBytes bytes, int patch, int block) {
        return index(bytes, block).end(patch);
    }

    @Override
    public BlockBounds bounds(PieceBytes bytes, int patch, int block) {
        return index(bytes, block).bounds(patch);
    }

    @Override
    public void prefetchIndex(PieceBytes bytes, int block) {
        if (indexes[block] == null) {
            bytes.prefetch(indexStarts[block], BlockIndex.length(patchCount));
        }
    }

    private BlockIndex index(PieceBytes bytes, int block) {
        BlockIndex index = indexes[block];
        if (index == null) {
            index = BlockIndex.read(bytes, indexStarts[block], patchCount);
            indexes[block] = index;
        }
        return index;
    }
}

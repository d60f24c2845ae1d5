package org.trixel.piece;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.LittleEndian;

/**
 * Gathers the patches of one {@link DirectoryPage}, and orders them as scans read them: the owned before the halo, and
 * those of one shape together. Not thread-safe.
 */
final class PageWriter {
    /** One layer's index and blocks, or the positions'. */
    record Column(List<byte[]> parts, int length) {}

    /**
     * A page that is finished but for the places of its columns.
     *
     * @param patches what follows those places in the page
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    record Page(DirectoryPage.Summary summary, byte[] patches, List<Column> columns) {
        void write(int[] columnStarts, ByteWriter out) {
            int start = out.size();
            for (int columnStart : columnStarts) {
                out.writeInt(columnStart);
            }
            out.write(patches);
            out.writeInt(LittleEndian.checksum(out.array(), start, out.size() - start));
        }
    }

    private record Member(boolean isOwned, int shape, int steps, List<BlockParts> blocks) {}

    private static final Comparator<Member> ORDER =
            Comparator.comparing((Member member) -> !member.isOwned()).thenComparingInt(Member::shape);

    private final boolean hasPoints;
    private final int blockCount;
    private final Map<ByteBuffer, Integer> shapeNumbers = new HashMap<>();
    private final ByteWriter shapes = new ByteWriter(32);
    private final List<Member> members = new ArrayList<>();
    private PatchBox box;

    PageWriter(EncodedPatch like) {
        hasPoints = like.shape() instanceof PointShape;
        blockCount = like.blocks().size();
        box = PatchBox.of(like.shape());
    }

    boolean takes(EncodedPatch patch) {
        return members.size() < DirectoryPage.MAX_PATCHES
                && patch.shape() instanceof PointShape == hasPoints
                && patch.blocks().size() == blockCount;
    }

    /** @param shape the patch's, as it is stored */
    void add(EncodedPatch patch, byte[] shape, int steps) {
        int number = shapeNumbers.computeIfAbsent(ByteBuffer.wrap(shape), _ -> {
            shapes.write(shape);
            return shapeNumbers.size();
        });
        box = box.span(PatchBox.of(patch.shape()));
        members.add(new Member(patch.isOwned(), number, steps, patch.blocksWithBounds()));
    }

    Page toPage() {
        members.sort(ORDER);
        ByteWriter out = new ByteWriter(shapes.size() + 4 * members.size() + 32);
        out.writeVarint(members.size());
        out.writeVarint(shapes.size());
        out.write(shapes.toByteArray());
        for (Member member : members) {
            out.writeVarint(2L * member.shape() + (member.isOwned() ? 1 : 0));
            out.writeVarint(member.steps());
        }
        List<Column> columns = new ArrayList<>(blockCount);
        for (int block = 0; block < blockCount; block++) {
            columns.add(column(block));
        }
        int length = (blockCount + 1) * Integer.BYTES + out.size();
        return new Page(new DirectoryPage.Summary(hasPoints, blockCount, box, length), out.toByteArray(), columns);
    }

    private Column column(int block) {
        List<BlockParts> blocks =
                members.stream().map(member -> member.blocks().get(block)).toList();
        List<byte[]> parts = new ArrayList<>(1 + blocks.size());
        parts.add(BlockIndex.encode(blocks));
        int length = BlockIndex.length(blocks.size());
        for (BlockParts one : blocks) {
            parts.addAll(one.parts());
            length += one.length();
        }
        return new Column(parts, length);
    }
}

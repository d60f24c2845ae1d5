package org.trixel.piece;

import java.util.List;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;

/**
 * The index of one layer's blocks (or the positions) for the patches of one {@link DirectoryPage}: where each ends, and
 * its bounds. The blocks follow it. Entries have a fixed width, so it is used as it is read. Immutable.
 */
final class BlockIndex {
    static final int BYTES_PER_BLOCK = Integer.BYTES + 2 * Float.BYTES + 1;

    private static final int MISSING = 1;
    private static final int ZERO = 2;

    private final byte[] entries;
    private final int blocksStart;

    private BlockIndex(byte[] entries, int blocksStart) {
        this.entries = entries;
        this.blocksStart = blocksStart;
    }

    static int length(int blocks) {
        return blocks * BYTES_PER_BLOCK + Integer.BYTES;
    }

    static byte[] encode(List<BlockParts> blocks) {
        ByteWriter out = new ByteWriter(length(blocks.size()) + Long.BYTES);
        int end = 0;
        for (BlockParts block : blocks) {
            BlockBounds bounds = block.bounds();
            end += block.length();
            out.writeInt(end);
            out.writeInt(Float.floatToRawIntBits(bounds.least()));
            out.writeInt(Float.floatToRawIntBits(bounds.greatest()));
            out.writeByte((bounds.mayHaveMissing() ? MISSING : 0) | (bounds.mayHaveZero() ? ZERO : 0));
        }
        out.writeInt(LittleEndian.checksum(out.array(), 0, out.size()));
        return out.toByteArray();
    }

    /** The index itself must lie within the piece. */
    static BlockIndex read(PieceBytes piece, int start, int blocks) {
        byte[] entries = piece.read(start, length(blocks));
        int checked = entries.length - Integer.BYTES;
        Corruption.checkChecksum(
                "index", LittleEndian.intAt(entries, checked), LittleEndian.checksum(entries, 0, checked));
        long previous = 0;
        for (int at = 0; at < checked; at += BYTES_PER_BLOCK) {
            int end = LittleEndian.intAt(entries, at);
            Corruption.check(
                    end - previous >= ChecksummedBlock.TRAILER_BYTES && end - previous <= ChecksummedBlock.MAX_BYTES,
                    "a block has an impossible length");
            previous = end;
        }
        Corruption.check(previous <= piece.length() - start - entries.length, "it is cut short");
        return new BlockIndex(entries, start + entries.length);
    }

    int start(int block) {
        return block == 0 ? blocksStart : end(block - 1);
    }

    int end(int block) {
        return blocksStart + LittleEndian.intAt(entries, block * BYTES_PER_BLOCK);
    }

    BlockBounds bounds(int block) {
        int at = block * BYTES_PER_BLOCK + Integer.BYTES;
        int flags = entries[at + 2 * Float.BYTES];
        return new BlockBounds(
                Float.intBitsToFloat(LittleEndian.intAt(entries, at)),
                Float.intBitsToFloat(LittleEndian.intAt(entries, at + Float.BYTES)),
                (flags & MISSING) != 0,
                (flags & ZERO) != 0);
    }
}

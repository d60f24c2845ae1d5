package org.trixel.piece;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.PieceFormat;

/**
 * Writes formats 4 and 5: a header, the {@link DirectoryPage}s, and then the blocks layer by layer, so that a job reads one
 * range for each layer that it needs. A full page is kept only as bytes, since a piece may have millions of patches.
 */
final class LayoutByLayer {
    /** A page's counts, and its checksum. */
    private static final int BYTES_PER_PAGE = DirectoryPage.Summary.MAX_BYTES + 12;

    /** Its place, and the checksum of its index. */
    private static final int BYTES_PER_COLUMN = 2 * Integer.BYTES;

    private final List<PageWriter.Page> full = new ArrayList<>();
    private @Nullable PageWriter open;
    private long overhead = Integer.BYTES;

    /**
     * @param shape the patch's, as it is stored
     * @param steps the number of its list of steps
     */
    void add(EncodedPatch patch, byte[] shape, int steps) {
        if (open == null || !open.takes(patch)) {
            if (open != null) {
                full.add(open.toPage());
            }
            open = new PageWriter(patch);
            overhead +=
                    BYTES_PER_PAGE + (long) BYTES_PER_COLUMN * patch.blocks().size();
        }
        open.add(patch, shape, steps);
        overhead += (long) BlockIndex.BYTES_PER_BLOCK * patch.blocks().size();
    }

    /** At least the bytes that it adds to the header, beyond the patches' entries as format 3 has them. */
    long overhead() {
        return overhead;
    }

    /** The whole piece. Its first part has the header and the directory. */
    List<byte[]> toParts(PieceFormat format, byte[] stepLists) {
        List<PageWriter.Page> pages = new ArrayList<>(full);
        if (open != null) {
            pages.add(open.toPage());
        }
        int end = header(format, stepLists, pages, 0).length;
        int blockCount = 0;
        int[][] starts = new int[pages.size()][];
        for (int page = 0; page < starts.length; page++) {
            end += pages.get(page).summary().length();
            starts[page] = new int[pages.get(page).columns().size()];
            blockCount = Math.max(blockCount, starts[page].length);
        }
        ByteWriter front = new ByteWriter(end + Long.BYTES);
        List<byte[]> parts = new ArrayList<>();
        for (int block = 0; block < blockCount; block++) {
            for (int page = 0; page < starts.length; page++) {
                if (block < starts[page].length) {
                    PageWriter.Column column = pages.get(page).columns().get(block);
                    starts[page][block] = end;
                    end = Math.addExact(end, column.length());
                    parts.addAll(column.parts());
                }
            }
        }
        front.write(header(format, stepLists, pages, end));
        for (int page = 0; page < starts.length; page++) {
            pages.get(page).write(starts[page], front);
        }
        parts.addFirst(front.toByteArray());
        return parts;
    }

    private static byte[] header(PieceFormat format, byte[] stepLists, List<PageWriter.Page> pages, int pieceLength) {
        ByteWriter out = new ByteWriter(stepLists.length + 64);
        out.write(stepLists);
        out.writeInt(pieceLength);
        pages.forEach(page -> page.summary().write(out));
        return PieceHeader.withPrefix(format, out.toByteArray());
    }
}

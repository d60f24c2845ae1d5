package org.trixel.compute.stencil;

import java.util.Optional;
import org.trixel.piece.GridPatch;

/**
 * The runs of a {@link RunStencil}, as permutations of vectors of bytes. The driving columns are cut into equal <i>parts</i>, so narrow
 * that all of a line's runs in one part end within one vector of the canvas. Immutable.
 */
final class ByteRuns {
    private static final int MIN_PART_WIDTH = 8;

    final int partWidth;
    /** By driving row, and then the end. */
    final int[] firstLines = new int[GridPatch.ROWS + 1];
    /** By line and part, the index of the canvas at which its vector starts. */
    final int[] bases;
    /** By line and column, where the run starts in that vector. There is room for a vector more. */
    final byte[] from;

    final byte[] to;

    /**
     * Empty if the runs are too long, or too far apart.
     *
     * @param lines in order of driving row
     */
    static Optional<ByteRuns> of(IndexedLine[] lines, int lanes) {
        for (int partWidth = lanes; partWidth >= MIN_PART_WIDTH; partWidth /= 2) {
            ByteRuns runs = new ByteRuns(lines.length, partWidth);
            if (runs.tryToIndex(lines, lanes)) {
                return Optional.of(runs);
            }
        }
        return Optional.empty();
    }

    private ByteRuns(int lines, int partWidth) {
        this.partWidth = partWidth;
        bases = new int[lines * GridPatch.COLUMNS / partWidth];
        from = new byte[(lines + 1) * GridPatch.COLUMNS];
        to = new byte[from.length];
    }

    private boolean tryToIndex(IndexedLine[] lines, int lanes) {
        for (int number = 0; number < lines.length; number++) {
            for (int first = 0; first < GridPatch.COLUMNS; first += partWidth) {
                if (index(lines[number], number * GridPatch.COLUMNS, first) >= lanes) {
                    return false;
                }
            }
            firstLines[lines[number].row + 1]++;
        }
        for (int row = 0; row < GridPatch.ROWS; row++) {
            firstLines[row + 1] += firstLines[row];
        }
        return true;
    }

    /** Returns the bits that any end of the part has. */
    private int index(IndexedLine line, int at, int first) {
        int base = line.from[first];
        for (int column = first; !line.isGradual && column < first + partWidth; column++) {
            base = Math.min(base, line.from[column]);
        }
        bases[(at + first) / partWidth] = base;
        int used = 0;
        for (int column = first; column < first + partWidth; column++) {
            from[at + column] = (byte) (line.from[column] - base);
            to[at + column] = (byte) (line.to[column] - base);
            used |= line.to[column] - base;
        }
        return used;
    }
}

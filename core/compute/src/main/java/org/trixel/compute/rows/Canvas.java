package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.rows.loops.StencilLoops;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.rows.Slots;

/**
 * A ring of the partner's rows that one driving row looks into, as doubles. A row has all {@link StepMap levels}, {@link
 * #stride} apart, and a level has all {@link CanvasColumns}. Only entries that are not zero are written, and wiped again.
 */
final class Canvas {
    /** A stencil that needs a larger ring is left to the general path. */
    static final int MAX_CELLS = 1 << 14;

    /** What a row knows of each of its strips. */
    static final class Row {
        int number;

        /** Where it starts in a plane. */
        int start;

        /** The levels at which the strip may have anything but +0, and those of them at which it may have missing cells. */
        int[] live = {};

        int[] gaps = {};

        /** A bit for each of the 16 columns that the tile has at all levels. */
        private int[] covered = {};
    }

    private final Partner partner;
    private final PartnerLines lines;
    private final double[] strip = new double[Slots.MAX * LANES];
    private final List<Row> rows = new ArrayList<>();

    /** The blocks of the pieces, for one row of blocks. */
    private Partner.@Nullable Block[] blocks = {};

    private int blockRow;
    private CanvasColumns columns = new CanvasColumns(List.of(), 0, 0);
    private int[] numbers = {};
    private int layer;
    private int depth;

    /** With NaN for missing. */
    double[] values = {};

    int levels;
    int stride;

    /** Of all that has been loaded since {@link #enter}. */
    ValueSpan span = ValueSpan.EMPTY;

    Canvas(Partner partner, PartnerLines lines) {
        this.partner = partner;
        this.lines = lines;
        partner.onLeaving(() -> Arrays.fill(blocks, null));
    }

    void enter(Stencil stencil, StepMap steps, int nextLayer) {
        columns = stencil.columns();
        depth = stencil.depth();
        numbers = steps.numbers;
        levels = steps.levels;
        layer = nextLayer;
        span = ValueSpan.EMPTY;
        blockRow = -1;
        blocks = blocks.length < columns.pieces().size()
                ? new Partner.Block[columns.pieces().size()]
                : blocks;
        // An odd number of cache lines spreads the levels over the cache, and leaves room for a prefix sum's last.
        stride = columns.width() + LANES / 2;
        values = withRoom(values, size());
        for (int i = 0; i < depth; i++) {
            if (i == rows.size()) {
                rows.add(new Row());
            }
            Row row = rows.get(i);
            if (row.live.length < columns.strips()) {
                row.live = new int[columns.strips()];
                row.gaps = new int[row.live.length];
                row.covered = new int[row.live.length];
            }
            row.number = -1;
            row.start = i * rowSize();
            Arrays.fill(row.live, levels);
        }
    }

    int rowSize() {
        return stride * (Slots.MAX - Integer.numberOfLeadingZeros(levels));
    }

    /** Of a plane, with room for a vector that starts at its last place. */
    int size() {
        return depth * rowSize() + LANES;
    }

    int strips() {
        return columns.strips();
    }

    static double[] withRoom(double[] array, int length) {
        if (array.length >= length) {
            return array;
        }
        MemoryAccount.current().add(MemoryUse.FORMULAS, (long) Double.BYTES * (length - array.length));
        return new double[length];
    }

    /** Loads one of the partner's rows, unless the ring has it. */
    Row row(int number) {
        Row row = rows.get(number % depth);
        if (row.number != number) {
            row.number = number;
            load(row);
        }
        return row;
    }

    private void load(Row row) {
        StencilLoops loops = StencilLoops.best();
        for (int each = 0; each < columns.strips(); each++) {
            if (row.live[each] != 0) {
                loops.fill(0, row.live[each], values, row.start + each * LANES, stride);
            }
            row.live[each] = row.gaps[each] = row.covered[each] = 0;
        }
        if (blockRow != row.number / ROWS) {
            blockRow = row.number / ROWS;
            Arrays.fill(blocks, null);
        }
        for (int i = 0; i < columns.pieces().size(); i++) {
            CanvasColumns.Piece piece = columns.pieces().get(i);
            int lanes = (1 << piece.count()) - 1;
            if (piece.column() < 0) {
                loops.fill(Double.NaN, levels, values, row.start + piece.offset(), stride);
                mark(row, piece, levels, levels);
            } else {
                Partner.Block block = blockOf(i, row.number, piece.column());
                for (int each = 0; each < block.shares().size(); each++) {
                    load(row, piece, block.shares().get(each), lanes);
                }
                lanes &= (int) (block.complete()[row.number % ROWS] >>> piece.column());
            }
            int spread = lanes << piece.offset() % LANES;
            row.covered[piece.offset() / LANES] |= spread & 0xffff;
            row.covered[(piece.offset() + piece.count() - 1) / LANES] |= spread >>> LANES;
        }
    }

    private Partner.Block blockOf(int piece, int row, int column) {
        Partner.Block block = blocks[piece];
        if (block == null) {
            block = blocks[piece] = partner.block(partner.blockOf(row, column), numbers);
        }
        return block;
    }

    private void load(Row row, CanvasColumns.Piece piece, Partner.Share share, int lanes) {
        int x = piece.column() % COLUMNS;
        int cells = (int) (share.held().patch.rowMask(row.number % ROWS) >>> x) & lanes;
        if (cells == 0) {
            return;
        }
        DecodedLine line = lines.lineOf(partner, share.held(), layer, row.number % ROWS);
        span = span.with(line.span);
        Slots slots = share.held().slots;
        int first = (row.number & slots.fold() - 1) * slots.steps();
        int gaps = line.gaps[x / LANES] & share.steps() << first;
        int written = line.live[x / LANES] & share.steps() << first | gaps;
        int shift = share.shift() - first;
        int to = row.start + piece.offset() + shift * stride;
        mark(row, piece, Integer.rotateLeft(written, shift), Integer.rotateLeft(gaps, shift));
        if (cells == 0xffff) {
            line.widen(line.valid, x, written, -1, values, to, stride);
        } else if (written != 0) {
            line.widen(line.valid, x, written, -1, strip, 0, LANES);
            StencilLoops.best().blend(strip, cells, written, values, to, stride);
        }
    }

    private static void mark(Row row, CanvasColumns.Piece piece, int live, int gaps) {
        int first = piece.offset() / LANES;
        int last = (piece.offset() + piece.count() - 1) / LANES;
        row.live[first] |= live;
        row.live[last] |= live;
        row.gaps[first] |= gaps;
        row.gaps[last] |= gaps;
    }

    /** Whether the tile has a row's columns from one up to another. */
    static boolean covers(Row row, int from, int to) {
        for (int first = from & -LANES; first < to; first += LANES) {
            int wanted = -1 << Math.max(0, from - first) & (1 << Math.min(LANES, to - first)) - 1;
            if ((wanted & ~row.covered[first / LANES]) != 0) {
                return false;
            }
        }
        return true;
    }
}

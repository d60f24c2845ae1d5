package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.rows.loops.SweepLoops;
import org.trixel.job.join.Reduce;
import org.trixel.piece.rows.Slots;

/**
 * A ring of the partner's rows that one driving row looks into, as doubles or as {@link LimbPlanes}. A row has all {@link
 * StepMap levels}, {@link #stride} apart, and a level has all {@link RingColumns}. Only entries that are not zero are
 * written, and wiped again.
 */
final class RowRing {
    /** A sweep that needs a larger ring is left to the general path. */
    static final int MAX_CELLS = 1 << 14;

    private static final int FULL = (1 << LANES) - 1;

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
    private final PartnerReaders readers;
    private final List<Row> rows = new ArrayList<>();

    /** One strip of the ring before it is split into limbs, and one of the partner with a strip to spare on each side. */
    private final double[] whole = new double[Slots.MAX * LANES];

    private final double[] share = new double[(Slots.MAX + 2) * LANES];

    /** By piece: its block, in one row of blocks, and a bit for each of that block's strips that any piece has. */
    private Partner.Block[] blocks = {};

    private int[] stripsOfBlock = {};
    private int blockRow;
    private RingColumns.Piece[] pieces = {};
    private int[] numbers = {};
    private int layer;
    private int depth;
    private boolean addsUp;

    final LimbPlanes limbs = new LimbPlanes();
    boolean hasLimbs;

    /** Unless it has limbs. NaN is missing. */
    double[] values = {};

    int levels;
    int strips;
    int stride;

    RowRing(Partner partner, PartnerReaders readers) {
        this.partner = partner;
        this.readers = readers;
        partner.onLeaving(() -> Arrays.fill(blocks, null));
    }

    /** @param reduce how the values will be reduced, if at all */
    void enter(Sweep sweep, StepMap steps, int nextLayer, @Nullable Reduce reduce) {
        enter(sweep.columns());
        depth = sweep.depth();
        numbers = steps.numbers;
        levels = steps.levels;
        layer = nextLayer;
        blockRow = -1;
        int size = depth * rowSize() + LANES;
        hasLimbs =
                reduce != null && reduce != Reduce.MIN && reduce != Reduce.MAX && tryLimbs(sweep, steps, reduce, size);
        addsUp = hasLimbs && sweep.needsPrefixes();
        values = Scratch.withRoom(values, hasLimbs ? 0 : size);
        for (int i = 0; i < depth; i++) {
            if (i == rows.size()) {
                rows.add(new Row());
            }
            Row row = rows.get(i);
            row.live = Scratch.withRoom(row.live, strips);
            row.gaps = Scratch.withRoom(row.gaps, strips);
            row.covered = Scratch.withRoom(row.covered, strips);
            row.number = -1;
            row.start = i * rowSize();
            Arrays.fill(row.live, levels);
            Arrays.fill(row.gaps, levels);
        }
    }

    private void enter(RingColumns columns) {
        pieces = columns.pieces().toArray(RingColumns.Piece[]::new);
        strips = columns.strips();
        // An odd number of strips spreads the levels over the cache, and one more has a prefix sum's last.
        stride = (strips + 1 | 1) * LANES;
        blocks = new Partner.Block[pieces.length];
        stripsOfBlock = new int[pieces.length];
        for (int first = 0, end; first < pieces.length; first = end) {
            int found = 0;
            for (end = first; end < pieces.length && pieces[end].column() >> 6 == pieces[first].column() >> 6; end++) {
                found |= 1 << (pieces[end].column() / LANES & STRIPS - 1);
            }
            Arrays.fill(stripsOfBlock, first, end, found);
        }
    }

    /** Opens all the patches that the sweep may look into, for the bounds of their values. */
    private boolean tryLimbs(Sweep sweep, StepMap steps, Reduce reduce, int size) {
        ValueSpan span = ValueSpan.EMPTY;
        boolean mayHaveMissing = false;
        for (int row = sweep.firstPartnerRow() & -ROWS; row < sweep.endPartnerRow(); row += ROWS) {
            findBlocks(row);
            for (int i = 0; i < pieces.length; i++) {
                mayHaveMissing |= pieces[i].column() < 0;
                for (Partner.Share each : pieces[i].column() < 0 ? List.<Partner.Share>of() : blocks[i].shares()) {
                    PartnerReaders.Reader reader = readers.of(partner, each.held(), layer);
                    span = span.with(reader.span);
                    mayHaveMissing |= reader.mayHaveMissing();
                }
            }
        }
        int times =
                Arrays.stream(steps.levelsOfStep).map(Integer::bitCount).max().orElseThrow();
        return limbs.tryToEnter(
                reduce == Reduce.COUNT ? ValueSpan.EMPTY : span,
                sweep.maxTerms() * Math.max(1, times),
                mayHaveMissing,
                size);
    }

    int rowSize() {
        return stride * (Slots.MAX - Integer.numberOfLeadingZeros(levels));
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

    private void findBlocks(int row) {
        for (int i = 0; blockRow != row / ROWS && i < pieces.length; i++) {
            if (pieces[i].column() >= 0) {
                blocks[i] = partner.block(partner.blockOf(row, pieces[i].column()), numbers);
            }
        }
        blockRow = row / ROWS;
    }

    private void load(Row row) {
        findBlocks(row.number);
        int anyLive = 0;
        int anyGaps = 0;
        for (int first = 0, end, strip = 0; strip < strips; strip++, first = end) {
            int stale = addsUp ? levels : row.live[strip];
            int staleGaps = addsUp ? levels : row.gaps[strip];
            row.live[strip] = row.gaps[strip] = row.covered[strip] = 0;
            int to = row.start + strip * LANES;
            for (end = first; end < pieces.length && pieces[end].strip() == strip; end++) {
                load(row, end, hasLimbs ? whole : values, hasLimbs ? 0 : to, hasLimbs ? LANES : stride);
            }
            if (hasLimbs) {
                limbs.paint(whole, row.live[strip], stale, row.gaps[strip], staleGaps, to, stride);
            } else if ((stale & ~row.live[strip]) != 0) {
                SweepLoops.best().fill(0, stale & ~row.live[strip], values, to, stride);
            }
            anyLive |= row.live[strip];
            anyGaps |= row.gaps[strip];
        }
        if (addsUp) {
            limbs.addUp(anyLive, anyGaps, row.start, strips * LANES, stride);
        }
    }

    private void load(Row row, int number, double[] out, int to, int outStride) {
        RingColumns.Piece piece = pieces[number];
        if (piece.column() < 0) {
            SweepLoops.best().fill(Double.NaN, levels, share, LANES, LANES);
            merge(row, piece, piece.lanes(), levels, out, to, outStride);
            row.gaps[piece.strip()] = levels;
            row.covered[piece.strip()] |= piece.lanes();
            return;
        }
        int inBlock = row.number % ROWS;
        int x = piece.column() % COLUMNS;
        row.covered[piece.strip()] |= lanesOf(piece, blocks[number].complete()[inBlock]);
        List<Partner.Share> shares = blocks[number].shares();
        for (int i = 0; i < shares.size(); i++) {
            Partner.Share each = shares.get(i);
            Partner.Held held = each.held();
            int cells = lanesOf(piece, held.rows[inBlock]);
            if (cells == 0) {
                continue;
            }
            PartnerReaders.Reader reader = readers.of(partner, held, layer);
            DecodedLine line = reader.lineOf(inBlock, stripsOfBlock[number], each.stepsOfPatch());
            int first = held.firstSlotOf(inBlock);
            int gaps = reader.gaps[x / LANES] & each.steps() << first;
            int slots = line.live[x / LANES] & each.steps() << first | gaps;
            int shift = each.shift() - first;
            int[] words = gaps == 0 ? DecodedLine.ALL : line.valid;
            row.gaps[piece.strip()] |= Integer.rotateLeft(gaps, shift);
            if (cells == FULL && piece.shift() == 0) {
                line.widen(words, x, slots, -1, out, to + shift * outStride, outStride);
                row.live[piece.strip()] |= Integer.rotateLeft(slots, shift);
            } else if (slots != 0) {
                line.widen(words, x, slots, -1, share, LANES * (1 + shift) - piece.shift(), LANES);
                merge(row, piece, cells, Integer.rotateLeft(slots, shift), out, to, outStride);
            }
        }
    }

    /** Those of a piece's lanes that a row bitmap of its block has. */
    private static int lanesOf(RingColumns.Piece piece, long cells) {
        return Integer.rotateRight((char) (cells >>> piece.column()), piece.shift()) & piece.lanes();
    }

    /** Brings some lanes of the partner's strip into the ring's. Levels that are new to that are zero elsewhere. */
    private void merge(Row row, RingColumns.Piece piece, int lanes, int written, double[] out, int to, int outStride) {
        SweepLoops.best().blend(share, LANES, lanes, written, row.live[piece.strip()], out, to, outStride);
        row.live[piece.strip()] |= written;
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

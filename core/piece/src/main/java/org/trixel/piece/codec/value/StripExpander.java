package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.value.LineLoops.STRIPS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.trixel.model.cells.LayerValues;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Coding.Kind;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/**
 * Turns a block of strips back into the frames that an ingest makes of the same values. So only scans by rows need to know
 * of strips: whatever reads a step at a time, or slices and joins frames, goes through this.
 */
final class StripExpander {
    /** There is one for each busy thread. */
    private static final Queue<StripExpander> IDLE = new ConcurrentLinkedQueue<>();

    private static final int[] IN_ORDER = IntStream.range(0, CellMask.MAX_CELLS).toArray();
    private static final byte[] ZEROS = {0};

    private final BlockRows rows = new BlockRows();
    private final Sheet sheet = new Sheet(Long.SIZE);
    private final FrameEncoder encoder = new FrameEncoder(CellMask.MAX_CELLS);
    private final ByteWriter out = new ByteWriter(256);

    /** By step, row and column. */
    private final int[] codes = new int[Slots.MAX * CellMask.MAX_CELLS];

    private final float[] floats = new float[CellMask.MAX_CELLS];
    private final double[] doubles = new double[CellMask.MAX_CELLS];

    /** Returns the content of a block of frames. Those that are not wanted have only zeros. */
    static ByteReader expand(ByteReader content, int frameCount, CellMask cells, int wanted, BlockBuffer buffer) {
        return with(expander -> expander.toFrames(content, Slots.of(frameCount), cells, wanted, buffer));
    }

    /** As {@link BlockRows#verify}. */
    static BlockBounds verify(ByteReader content, int frameCount, CellMask cells) {
        Slots slots = Slots.of(frameCount);
        return with(expander -> {
            expander.rows.open(content, cells, slots, slots.visible());
            return expander.rows.verify(expander.sheet);
        });
    }

    private static <T> T with(Function<StripExpander, T> work) {
        StripExpander expander = Objects.requireNonNullElseGet(IDLE.poll(), StripExpander::new);
        T result = work.apply(expander);
        IDLE.add(expander);
        return result;
    }

    private ByteReader toFrames(ByteReader content, Slots slots, CellMask cells, int wanted, BlockBuffer buffer) {
        int steps = wanted & slots.visible();
        rows.open(content, cells, slots, steps);
        decode(slots, cells.words(), steps);
        List<byte[]> frames = new ArrayList<>();
        out.clear();
        for (int step = 0; step < slots.steps(); step++) {
            frames.add((steps >>> step & 1) == 0 ? ZEROS : encode(step, cells));
            out.writeVarint(frames.getLast().length);
        }
        frames.forEach(out::write);
        byte[] bytes = buffer.expanded(out.size());
        System.arraycopy(out.array(), 0, bytes, 0, out.size());
        return new ByteReader(bytes, 0, out.size());
    }

    /** Leaves each step's codes in the order of its cells. */
    private void decode(Slots slots, long[] cells, int steps) {
        int[] live = new int[STRIPS];
        rows.start(sheet, 0);
        for (int row = 0, rank = 0; row < BitStreams.WORDS; rank += Long.bitCount(cells[row++])) {
            if (row % slots.fold() == 0) {
                rows.moveTo(row / slots.fold());
                rows.decode(live);
            }
            for (int left = steps; left != 0; left &= left - 1) {
                int step = Integer.numberOfTrailingZeros(left);
                copyRow(cells[row], row % slots.fold() * slots.steps() + step, step * CellMask.MAX_CELLS + rank);
            }
        }
    }

    private void copyRow(long cells, int slot, int to) {
        for (int column = 0; column < Long.SIZE; column += LANES) {
            int some = (char) (cells >>> column);
            int from = Sheet.index(column, slot);
            if (some == Character.MAX_VALUE) {
                System.arraycopy(sheet.codes(), from, codes, to, LANES);
                to += LANES;
                continue;
            }
            for (; some != 0; some &= some - 1) {
                codes[to++] = sheet.codes()[from + Integer.numberOfTrailingZeros(some)];
            }
        }
    }

    private byte[] encode(int step, CellMask cells) {
        int from = step * CellMask.MAX_CELLS;
        Coding coding = rows.codings().stream()
                .filter(each -> (each.slots() >>> step & 1) != 0)
                .findAny()
                .orElse(Coding.whole(0, 0, 0));
        if (coding.slots() == 0) {
            Arrays.fill(codes, from, from + cells.count(), 0);
        }
        int largest = 1 << Float.PRECISION;
        if (coding.kind() == Kind.WHOLE
                && (Math.min(coding.least(), coding.zero()) < -largest
                        || Math.max(coding.greatest(), coding.zero()) > largest)) {
            Arrays.setAll(doubles, cell -> codes[from + cell]);
            rows.forEachMissing(step, cell -> doubles[cell] = Double.NaN);
            return encoder.encode(new LayerValues.Doubles(doubles, coding.packing()), IN_ORDER, cells);
        }
        for (int cell = 0, count = cells.count(); cell < count; cell++) {
            floats[cell] = (float) coding.number(codes[from + cell], 0);
        }
        rows.forEachMissing(step, cell -> floats[cell] = Float.NaN);
        return encoder.encode(floats, coding.packing(), cells);
    }
}

package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.value.LineLoops.STRIPS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.BitmapCodec;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/**
 * The {@link RowSource} over a block of strips, which {@link StripWriter} wrote. Each line is predicted from the one
 * before, which it finds in the sheet. So lines that the caller skips are decoded too, when a later one is asked for.
 */
public final class BlockRows implements RowSource {
    private final LineCells cells = new LineCells();
    private final StripLayout layout = new StripLayout();
    private final StripCursor cursor = new StripCursor();
    private final long[] missing = new long[BitStreams.WORDS];
    private final int[] changes = new int[STRIPS];

    private StripHeader header = new StripHeader(false, 0, false, false, 0, 0, List.of());
    private List<Coding> codings = List.of();
    private Slots slots = Slots.of(1);
    private LineLoops lineLoops = LineLoops.KERNELS.best();
    private StripLoops loops = StripLoops.KERNELS.best();
    private Sheet sheet = new Sheet(0);
    private int widthsStart;
    private int errorsStart;
    private int end;
    private boolean isMostWanted;
    private int column;
    private int line;
    private int decoded;

    /** Whether a block's content is strips. It takes nothing from the reader. */
    public static boolean reads(ByteReader content) {
        return StripHeader.begins(content.array(), content.skip(0), content.skip(0) + content.remaining());
    }

    /** Of such a content, from its header alone. */
    static BlockBounds boundsOf(ByteReader content, int frameCount) {
        return StripHeader.read(Slots.of(frameCount), content.copy()).bounds();
    }

    /** @param steps a bit for each stored step that is wanted */
    public RowSource open(ByteReader content, CellMask shape, Slots slots, int steps) {
        return open(content, shape, slots, steps, StripLoops.KERNELS.best());
    }

    BlockRows open(ByteReader content, CellMask shape, Slots slots, int steps, StripLoops loops) {
        this.slots = slots;
        this.loops = loops;
        lineLoops = LineLoops.KERNELS.best();
        end = content.skip(0) + content.remaining();
        cursor.bytes = BlockBuffer.withSpareBytes(content.array(), end);
        ByteReader in = new ByteReader(cursor.bytes, content.skip(0), end);
        header = StripHeader.read(slots, in);
        codings = new ArrayList<>(header.codings().size());
        int coded = 0;
        for (Coding coding : header.codings()) {
            coded |= coding.slots();
            if ((coding.slots() & steps) != 0) {
                codings.add(coding.withSlots(coding.slots() & slots.ofSteps(steps)));
            }
        }
        readMissing(in, shape, steps, coded);
        widthsStart = in.skip(in.readCount());
        errorsStart = in.skip(0);
        cursor.setForm(slots, layout.rows(), header.usesLeft(), header.shift());
        cursor.setWidths(header.widths());
        cursor.wanted = coded & slots.ofSteps(steps);
        isMostWanted = 3 * Integer.bitCount(cursor.wanted) > slots.count();
        return this;
    }

    /** Only those bitmaps are stored that differ from the step before. */
    private void readMissing(ByteReader in, CellMask shape, int wanted, int coded) {
        cells.clear(slots, shape.words(), wanted);
        layout.clear(slots);
        Arrays.fill(missing, 0);
        int changing = header.hasMissing() ? StripHeader.readSteps(slots, in) : 0;
        for (int step = 0, form = BitmapCodec.EMPTY; step < slots.steps(); step++) {
            if ((changing >>> step & 1) != 0) {
                form = in.readBetween(0, BitmapCodec.FORM_MASK);
                BitmapCodec.read(in, form, shape, missing);
            }
            if (form != BitmapCodec.EMPTY && (wanted >>> step & 1) != 0) {
                cells.putMissing(step, missing);
            }
            layout.put(step, shape.words(), missing, (changing >>> step & 1) != 0, coded);
        }
    }

    public int bytesHeld() {
        return cells.bytesHeld() + layout.bytesHeld();
    }

    @Override
    public Slots slots() {
        return slots;
    }

    @Override
    public List<Coding> codings() {
        return codings;
    }

    @Override
    public boolean mayHaveMissing() {
        return cells.mayHaveMissing();
    }

    @Override
    public boolean hasClasses() {
        return false;
    }

    @Override
    public void start(Sheet sheet, int column) {
        this.sheet = sheet;
        this.column = column;
        decoded = 0;
    }

    @Override
    public void moveTo(int line) {
        this.line = line;
    }

    @Override
    public void findValid(int[] valid) {
        cells.findValid(line, lineLoops, valid, column);
    }

    @Override
    public void decode(int[] live) {
        for (int strip = column / Sheet.LANES; strip < column / Sheet.LANES + STRIPS; strip++) {
            live[strip] &= cursor.wanted;
        }
        int to = column * Slots.MAX;
        if (decoded == 0) {
            cursor.nextWidth = 2 * widthsStart;
            cursor.nextErrors = errorsStart;
            layout.fillAbove(codings, header.shift(), sheet.codes(), to);
        }
        try {
            for (; decoded <= line && cursor.nextErrors <= end; decoded++) {
                decodeNext(to);
            }
        } catch (IndexOutOfBoundsException _) {
            // The loops leave it to the JVM's own checks to stop them far beyond the end.
            cursor.nextErrors = Integer.MAX_VALUE;
        }
        Corruption.check(
                cursor.nextErrors <= end && cursor.nextWidth <= 2 * errorsStart, "strips are shorter than their cells");
    }

    private void decodeNext(int to) {
        int at = decoded * cursor.count;
        layout.findChanges(decoded, lineLoops, changes, 0);
        if (header.usesLeft()) {
            Arrays.fill(cursor.carries, 0);
        }
        for (int strip = 0; strip < STRIPS; strip++, to += Sheet.STRIP) {
            int starts = layout.runStarts(changes[strip], header.pace());
            int first = (char) (cursor.rows[at] >>> strip * Sheet.LANES);
            if (changes[strip] == 0 && first == Character.MAX_VALUE && isMostWanted) {
                loops.predictFull(cursor, at, strip * Sheet.LANES, starts, sheet.codes(), to);
            } else if (changes[strip] != 0 || first != 0) {
                loops.predict(cursor, at, strip * Sheet.LANES, starts, sheet.codes(), to);
            }
        }
    }

    @Override
    public void select(int classes, int[] words) {
        throw new IllegalStateException("Strips never have classes");
    }

    void forEachMissing(int step, IntConsumer action) {
        cells.forEachMissing(step, action);
    }

    /**
     * Checks all that scans assume without looking, whoever wrote the block, and returns its bounds. It must be open for
     * every step.
     */
    BlockBounds verify(Sheet scratch) {
        start(scratch, 0);
        int[] live = new int[STRIPS];
        int[] valid = new int[Long.SIZE];
        List<CodeRange> ranges = codings.stream().map(CodeRange::new).toList();
        boolean hasZeros = false;
        for (int next = 0; next < slots.lines(); next++) {
            moveTo(next, valid);
            decode(live);
            for (CodeRange range : ranges) {
                loops.include(range, layout.rows(), next * slots.count(), scratch.codes(), 0);
            }
            for (int word : valid) {
                hasZeros |= (word & ~cursor.wanted) != 0;
            }
        }
        Corruption.check(
                cursor.nextErrors == end && cursor.nextWidth + 1 >> 1 == errorsStart,
                "strips are longer than their cells");
        for (CodeRange range : ranges) {
            Corruption.check(range.fitsItsCoding(), "a code lies outside the bounds of its strips");
            hasZeros |= range.hasZeros;
        }
        Corruption.check(header.hasZeros() || !hasZeros, "strips have zeros, but say they have none");
        return header.bounds();
    }
}

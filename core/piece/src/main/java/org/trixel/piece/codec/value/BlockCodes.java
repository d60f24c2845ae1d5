package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.value.LineLoops.STRIPS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.BitmapCodec;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Coding.Kind;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/**
 * All the codes of a block of frames, for the {@link StripWriter}. The lines lie side by side in one sheet, and every cell
 * that has a value at a step with codes has one, even if it is +0. Not thread-safe.
 */
final class BlockCodes {
    /** Floats become multiples of a step only if that saves so many bits, since scans take longer over those. */
    private static final int MIN_BITS_SAVED = 4;

    private final FrameRows rows = new FrameRows();
    private final StripLayout layout = new StripLayout();
    private final Sheet sheet = new Sheet(Slots.MAX * Long.SIZE);
    private final int[] live = new int[Slots.MAX * STRIPS];
    private final ByteWriter missing = new ByteWriter(256);
    private final long[] missingBefore = new long[BitStreams.WORDS];
    private final long[] stream = new long[BitStreams.WORDS + 1];
    private final long[] scratch = new long[BitStreams.WORDS + 1];

    // Of one step's cells.
    private final int[] places = new int[CellMask.MAX_CELLS];
    private final float[] numbers = new float[CellMask.MAX_CELLS];
    private final int[] multiples = new int[CellMask.MAX_CELLS];

    private List<Coding> codings = List.of();
    private Slots slots = Slots.of(1);
    private int coded;
    private int missingChanges;
    private boolean hasZeros;
    private int shift;

    /** Returns false if strips cannot hold the block: it has classes, float64 or nothing. */
    boolean load(FrameReader frames, boolean wantsFewestBytes, StripLoops loops) {
        slots = Slots.of(frames.count());
        RowSource source = rows.open(frames, slots, slots.visible());
        codings = source.codings();
        if (source.hasClasses() || codings.stream().anyMatch(coding -> coding.kind() == Kind.DOUBLE)) {
            return false;
        }
        coded = codings.stream().mapToInt(Coding::slots).sum();
        loadBitmaps(frames);
        for (int line = 0; line < slots.lines(); line++) {
            loadLine(source, line);
        }
        List<Coding> stepped = new ArrayList<>();
        codings.forEach(coding -> quantise(coding, wantsFewestBytes ? 1 : MIN_BITS_SAVED, stepped));
        return narrow(stepped, loops);
    }

    private void loadBitmaps(FrameReader frames) {
        CellMask cells = frames.cells();
        layout.clear(slots);
        missing.clear();
        Arrays.fill(missingBefore, 0);
        missingChanges = 0;
        hasZeros = false;
        for (int step = 0; step < slots.steps(); step++) {
            layout.put(
                    step, cells.words(), frames.at(step).missing(), frames.hasMissing() || missingChanges != 0, coded);
            hasZeros |= frames.hasZeros();
            if (!Arrays.equals(frames.missing(), missingBefore)) {
                System.arraycopy(frames.missing(), 0, missingBefore, 0, missingBefore.length);
                missingChanges |= 1 << step;
                BitStreams.extract(missingBefore, cells.words(), stream);
                int at = missing.claim(1);
                int form = BitmapCodec.write(stream, cells, scratch, missing);
                missing.array()[at] = (byte) form;
            }
        }
    }

    private void loadLine(RowSource source, int line) {
        Arrays.fill(live, line * STRIPS, (line + 1) * STRIPS, -1);
        source.start(sheet, line * Long.SIZE);
        source.moveTo(line);
        source.decode(live);
        for (int strip = line * STRIPS; strip < (line + 1) * STRIPS && hasZeros; strip++) {
            for (Coding coding : codings) {
                for (int left = coding.slots() & ~live[strip]; left != 0; left &= left - 1) {
                    int at = Sheet.index(strip * LANES, Integer.numberOfTrailingZeros(left));
                    Arrays.fill(sheet.codes(), at, at + LANES, coding.zero());
                }
            }
        }
    }

    /** Adds the codings that a coding's steps are to have. Floats that came through GRIB have a step for each. */
    private void quantise(Coding coding, int bitsSaved, List<Coding> out) {
        long maxSteps = (long) coding.greatest() - coding.least() >> bitsSaved;
        Map<Quantiser, Integer> found = new LinkedHashMap<>();
        Quantiser last = null;
        int left = coding.kind() == Kind.FLOAT && !coding.isPacked() ? coding.slots() & slots.ofRow(0) : 0;
        int rest = coding.slots();
        for (; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            int count = gather(step);
            Quantiser next = last != null && last.divides(numbers, count, multiples)
                    ? last
                    : Quantiser.find(numbers, count, maxSteps, multiples);
            if (next == null && last == null) {
                break;
            } else if (next != null) {
                for (int rank = 0; rank < count; rank++) {
                    sheet.codes()[places[rank]] = multiples[rank];
                }
                found.merge(next, slots.ofSteps(1 << step), Integer::sum);
                rest &= ~slots.ofSteps(1 << step);
                last = next;
            }
        }
        found.forEach((quantiser, word) -> out.add(quantiser.toCoding(word)));
        if (rest != 0) {
            out.add(coding.withSlots(rest));
        }
    }

    private int gather(int step) {
        int count = 0;
        for (int row = 0; row < BitStreams.WORDS; row++) {
            int column = row / slots.fold() * Long.SIZE;
            int slot = row % slots.fold() * slots.steps() + step;
            for (long cells = layout.rows()[row * slots.steps() + step]; cells != 0; cells &= cells - 1) {
                places[count] = Sheet.index(column + Long.numberOfTrailingZeros(cells), slot);
                numbers[count] = Float.intBitsToFloat(Coding.flip(sheet.codes()[places[count]]));
                count++;
            }
        }
        return count;
    }

    private boolean narrow(List<Coding> wide, StripLoops loops) {
        codings = new ArrayList<>();
        int differing = 0;
        for (Coding coding : wide) {
            CodeRange range = new CodeRange(coding);
            for (int line = 0; line < slots.lines(); line++) {
                loops.include(range, layout.rows(), line * slots.count(), sheet.codes(), line * STRIPS * Sheet.STRIP);
            }
            differing |= range.any ^ range.all;
            codings.add(range.narrowed());
        }
        shift = Integer.numberOfTrailingZeros(differing) % Integer.SIZE;
        return codings.stream().allMatch(coding -> coding.least() <= coding.greatest());
    }

    void writeMissing(ByteWriter out) {
        if (hasMissing()) {
            out.writeLowBytes(missingChanges, Math.ceilDiv(slots.steps(), Byte.SIZE));
            out.write(missing.array(), missing.size());
        }
    }

    Slots slots() {
        return slots;
    }

    StripLayout layout() {
        return layout;
    }

    int[] sheet() {
        return sheet.codes();
    }

    /** Their bounds are exact. */
    List<Coding> codings() {
        return codings;
    }

    int codedSlots() {
        return coded;
    }

    boolean hasMissing() {
        return missingChanges != 0;
    }

    boolean hasZeros() {
        return hasZeros;
    }

    /** The low bits that the codes of each coding share. */
    int shift() {
        return shift;
    }
}

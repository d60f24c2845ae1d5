package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.value.LineLoops.STRIPS;

import java.util.Arrays;
import java.util.List;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/**
 * The {@link RowSource} over a block of frames. Opening it decodes the frames' bitmaps, and files them by line. Codes are
 * unpacked from where they lie, and only for the strips and slots that are asked for.
 */
public final class FrameRows implements RowSource {
    private final FrameCodes codes = new FrameCodes();
    private final LineCells cells = new LineCells();
    private final LineBitmaps[] planes = {new LineBitmaps(), new LineBitmaps(), new LineBitmaps(), new LineBitmaps()};

    /** The line's words of each plane. */
    private final int[] words = new int[BitPlanes.MAX_PLANES * Long.SIZE];

    private final long[][] planeRows = new long[BitPlanes.MAX_PLANES][];
    private final long[] scratch = new long[Slots.MAX];
    private final long[] byRank = new long[BitStreams.WORDS];
    private final long[] plane = new long[BitStreams.WORDS];

    private Slots slots = Slots.of(1);
    private List<Coding> codings = List.of();
    private LineLoops loops = LineLoops.KERNELS.best();
    private Sheet sheet = new Sheet(0);
    private int coded;
    private boolean hasClasses;
    private int planeCount;
    private int column;
    private int line;

    /** @param steps a bit for each frame that is wanted */
    public RowSource open(FrameReader frames, Slots slots, int steps) {
        return open(frames, slots, steps, LineLoops.KERNELS.best());
    }

    RowSource open(FrameReader frames, Slots slots, int steps, LineLoops loops) {
        this.loops = loops;
        this.slots = slots;
        cells.clear(slots, frames.cells().words(), steps);
        for (LineBitmaps each : planes) {
            each.clear();
        }
        codes.clear(slots, frames);
        int inPlanes = 0;
        int classes = 0;
        for (int left = steps; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            if (frames.at(step).hasMissing()) {
                cells.putMissing(step, frames.missing());
            }
            if (frames.hasPlanes()) {
                inPlanes |= 1 << step;
                classes |= frames.maxClass();
                for (int bit = 0; frames.maxClass() >> bit != 0; bit++) {
                    planes[bit].put(step, slots.steps(), frames.plane(bit));
                }
            } else if (frames.hasNonZeros()) {
                codes.add(step, frames);
            }
        }
        classes |= codes.classBits();
        hasClasses = classes >= 0 && classes < BitPlanes.CLASSES;
        codings = hasClasses ? openClasses(frames, steps, inPlanes, classes) : openCodes(frames, inPlanes);
        coded = slots.ofSteps(codes.steps() | inPlanes);
        return this;
    }

    /** Frames of classes are stored as codes where that is shorter. Those are turned into planes too. */
    private List<Coding> openClasses(FrameReader frames, int steps, int inPlanes, int classes) {
        planeCount = Integer.SIZE - Integer.numberOfLeadingZeros(classes | 1);
        for (int left = codes.steps(); left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            for (int bit = 0; bit < planeCount; bit++) {
                frames.at(step).codes().findPlane(bit, frames.nonZeroCount(), byRank);
                BitStreams.deposit(byRank, frames.nonZero(), plane);
                planes[bit].put(step, slots.steps(), plane);
            }
        }
        // Steps with fewer planes than others, or none, have empty ones.
        Arrays.fill(plane, 0);
        for (int bit = 0; bit < planeCount; bit++) {
            for (int left = steps & ~planes[bit].steps(); left != 0; left &= left - 1) {
                planes[bit].put(Integer.numberOfTrailingZeros(left), slots.steps(), plane);
            }
            planeRows[bit] = planes[bit].rows();
        }
        int some = slots.ofSteps(codes.steps() | inPlanes);
        return some == 0 ? List.of() : List.of(Coding.whole(some, 1, Math.max(1, classes)));
    }

    private List<Coding> openCodes(FrameReader frames, int inPlanes) {
        for (int left = inPlanes; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            codes.add(step, frames.at(step));
        }
        return codes.settle(frames);
    }

    public int bytesHeld() {
        return codes.bytesHeld()
                + cells.bytesHeld()
                + Arrays.stream(planes).mapToInt(LineBitmaps::bytesHeld).sum();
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
        return hasClasses;
    }

    @Override
    public void start(Sheet sheet, int column) {
        this.sheet = sheet;
        this.column = column;
    }

    @Override
    public void moveTo(int line) {
        this.line = line;
    }

    @Override
    public void findValid(int[] valid) {
        cells.findValid(line, loops, valid, column);
    }

    @Override
    public void decode(int[] live) {
        int first = column / Sheet.LANES;
        for (int strip = first; strip < first + STRIPS; strip++) {
            live[strip] &= coded;
        }
        if (hasClasses) {
            for (int bit = 0; bit < planeCount; bit++) {
                loops.transpose(planeRows[bit], line * slots.count(), scratch, words, bit * Long.SIZE);
            }
            loops.toClasses(words, planeCount, live, sheet.codes(), first);
        } else {
            codes.decode(line, loops, live, sheet, first);
        }
    }

    @Override
    public void select(int classes, int[] out) {
        LineLoops.select(
                planeRows, planeCount, line * slots.count(), BitPlanes.grayCodes(classes, planeCount), scratch);
        loops.transpose(scratch, 0, scratch, out, column);
    }
}

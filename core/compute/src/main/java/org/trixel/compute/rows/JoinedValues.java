package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.stream.IntStream;
import org.trixel.compute.rows.loops.RegisterLoops;
import org.trixel.piece.rows.Slots;

/** The {@link Operand} of a join's value, by any match. Entries whose partners are all +0 are not worked out. */
final class JoinedValues implements Operand {
    private static final int[] ALL = IntStream.generate(() -> -1).limit(COLUMNS).toArray();
    private static final int[] OFFSETS =
            IntStream.range(0, Slots.MAX).map(slot -> slot * Stencil.STRIDE).toArray();

    private final Walk walk;
    private final int join;
    private final Partner partner;
    private final Canvas canvas;
    private final PartnerReducer reducer;
    private final double[] values = Canvas.withRoom(new double[0], Slots.MAX * Stencil.STRIDE);
    private final int[] live = new int[STRIPS];
    private final int[] gaps = new int[STRIPS];

    /** The live slots whose values have been worked out. A formula may need far fewer than are live. */
    private final int[] known = new int[STRIPS];

    private final int[] steps = new int[STRIPS];
    private int layer;
    private boolean isEntered;
    private long stamp;

    JoinedValues(Walk walk, int join, Partner partner, PartnerLines lines) {
        this.walk = walk;
        this.join = join;
        this.partner = partner;
        canvas = new Canvas(partner, lines);
        reducer = new PartnerReducer(canvas, partner.join.match());
    }

    /** At the start of a walk. A condition may then never need the values. */
    void enter(int nextLayer) {
        layer = nextLayer;
        isEntered = false;
    }

    @Override
    public boolean mayHaveMissing() {
        return false;
    }

    @Override
    public int[] valid() {
        return ALL;
    }

    @Override
    public int[] live() {
        moveToLine();
        return live;
    }

    @Override
    public int[] gaps() {
        moveToLine();
        return gaps;
    }

    private Stencil stencil() {
        return walk.layout.reaches.get(join).stencil();
    }

    private void moveToLine() {
        Line line = walk.line;
        if (stamp == line.stamp) {
            return;
        }
        stamp = line.stamp;
        if (!isEntered) {
            canvas.enter(stencil(), walk.pass.partnerSteps.get(join), layer);
            reducer.enter(stencil(), walk.pass.partnerSteps.get(join));
            isEntered = true;
        }
        for (int strip = 0; strip < STRIPS; strip++) {
            live[strip] = gaps[strip] = known[strip] = 0;
        }
        int any = line.live[0] | line.live[1] | line.live[2] | line.live[3];
        for (int row = line.firstRow(); row < line.firstRow() + line.fold; row++) {
            if ((any & line.slotsOf(row)) != 0) {
                survey(row);
                // The ring will have moved on by the time that the next row is surveyed.
                if (line.fold > 1) {
                    reduce(row, live);
                }
            }
        }
    }

    private void survey(int row) {
        Stencil stencil = stencil();
        StepMap map = walk.pass.partnerSteps.get(join);
        if (!stencil.isCovered(canvas, row)) {
            throw partner.haloIsIncomplete();
        }
        int[] others = stencil.partnerRows(row);
        int shift = walk.line.shiftOf(row);
        for (int strip = 0; strip < STRIPS; strip++) {
            int asked = walk.line.live[strip] & walk.line.slotsOf(row);
            int some = 0;
            int holes = (stencil.unmatched(row) >>> strip * LANES & 0xffff) != 0 ? -1 : 0;
            for (int i = 0; asked != 0 && i < others.length; i++) {
                Canvas.Row other = canvas.row(others[i]);
                for (int each = stencil.firstStrip(strip); each < stencil.endStrip(strip); each++) {
                    some |= other.live[each];
                    holes |= other.gaps[each];
                }
            }
            if (!map.isOneToOne) {
                some = some == 0 ? 0 : -1;
                holes = holes == 0 ? map.unmatched : -1;
            }
            gaps[strip] |= holes << shift & asked;
            live[strip] |= (reducer.keepsZeros() ? some | holes : -1) << shift & asked;
        }
    }

    private void reduce(int row, int[] entries) {
        int shift = walk.line.shiftOf(row);
        int any = 0;
        int holes = 0;
        for (int strip = 0; strip < STRIPS; strip++) {
            int slots = entries[strip] & live[strip] & ~known[strip] & walk.line.slotsOf(row);
            known[strip] |= slots;
            steps[strip] = slots >>> shift;
            any |= slots;
            holes |= slots & gaps[strip];
        }
        if (any != 0) {
            reducer.reduce(row, steps, holes != 0, values, shift * Stencil.STRIDE);
        }
    }

    @Override
    public void write(int[] entries, double[] register) {
        moveToLine();
        reduce(walk.line.firstRow(), entries);
        RegisterLoops loops = RegisterLoops.best();
        int[] keep = walk.line.keep;
        for (int strip = 0, to = 0; strip < STRIPS; to += LANES * Integer.bitCount(entries[strip++])) {
            int slots = entries[strip];
            int x = strip * LANES;
            if ((slots & live[strip]) != 0) {
                loops.copy(values, x, OFFSETS, keep, x, slots & live[strip], slots, register, to, LANES);
            }
            if ((slots & ~live[strip]) != 0) {
                DecodedLine.widenZeros(keep, x, slots & ~live[strip], slots, register, to, LANES);
            }
        }
    }
}

package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.rows.Sheet.LANES;

/** The {@link Operand} of a join's value, by any match. Entries whose partners are all +0 are not worked out. */
final class JoinedValues implements Operand {
    private final Walk walk;
    private final int join;
    private final Partner partner;
    private final RowRing ring;
    private final PartnerReducer reducer;
    private final int[] live = new int[STRIPS];
    private final int[] gaps = new int[STRIPS];

    private final int[] steps = new int[STRIPS];
    private int layer;
    private boolean isEntered;
    private long stamp;

    JoinedValues(Walk walk, int join, Partner partner, PartnerReaders readers) {
        this.walk = walk;
        this.join = join;
        this.partner = partner;
        ring = new RowRing(partner, readers);
        reducer = new PartnerReducer(ring, partner.join.match());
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
        return DecodedLine.ALL;
    }

    @Override
    public int[] live() {
        moveToLine();
        return walk.line.fold > 1 ? walk.line.live : live;
    }

    @Override
    public int[] gaps() {
        moveToLine();
        return walk.line.fold > 1 ? walk.line.live : gaps;
    }

    private Sweep sweep() {
        return walk.layout.reaches.get(join).sweep();
    }

    private void moveToLine() {
        Line line = walk.line;
        if (stamp == line.stamp) {
            return;
        }
        stamp = line.stamp;
        if (!isEntered) {
            reducer.enter(sweep(), walk.pass.partnerSteps.get(join), layer);
            isEntered = true;
        }
        // The ring has no room for all rows of a folded line, so those are surveyed only as they are written.
        if (line.fold == 1) {
            survey(line.number);
        }
    }

    private void survey(int row) {
        Sweep sweep = sweep();
        StepMap map = walk.pass.partnerSteps.get(join);
        if (!sweep.isCovered(ring, row)) {
            throw partner.haloIsIncomplete();
        }
        int[] others = sweep.partnerRows(row);
        int shift = walk.line.shiftOf(row);
        for (int strip = 0; strip < STRIPS; strip++) {
            int asked = walk.line.live[strip] & walk.line.slotsOf(row);
            int some = 0;
            int holes = (sweep.unmatched(row) >>> strip * LANES & 0xffff) != 0 ? -1 : 0;
            for (int i = 0; asked != 0 && i < others.length; i++) {
                RowRing.Row other = ring.row(others[i]);
                for (int each = sweep.firstStrip(strip); each < sweep.endStrip(strip); each++) {
                    some |= other.live[each];
                    holes |= other.gaps[each];
                }
            }
            if (!map.isOneToOne) {
                some = some == 0 ? 0 : -1;
                holes = holes == 0 ? map.unmatched : -1;
            }
            gaps[strip] = holes << shift & asked;
            live[strip] = (reducer.keepsZeros() ? some | holes : -1) << shift & asked;
        }
    }

    @Override
    public void write(int[] entries, double[] register) {
        moveToLine();
        Line line = walk.line;
        int any = entries[0] | entries[1] | entries[2] | entries[3];
        for (int row = line.firstRow(); row < line.firstRow() + line.fold; row++) {
            if ((any & line.slotsOf(row)) != 0) {
                if (line.fold > 1) {
                    survey(row);
                }
                write(row, entries, register);
            }
        }
    }

    private void write(int row, int[] entries, double[] register) {
        Line line = walk.line;
        int any = 0;
        int holes = 0;
        for (int strip = 0, to = 0; strip < STRIPS; to += LANES * Integer.bitCount(entries[strip++])) {
            int slots = entries[strip] & line.slotsOf(row);
            steps[strip] = (slots & live[strip]) >>> line.shiftOf(row);
            any |= steps[strip];
            holes |= slots & gaps[strip];
            if ((slots & ~live[strip]) != 0) {
                DecodedLine.widenZeros(
                        line.keep, strip * LANES, slots & ~live[strip], entries[strip], register, to, LANES);
            }
        }
        if (any != 0) {
            reducer.write(row, steps, holes != 0, line.keep, line.shiftOf(row), entries, register);
        }
    }
}

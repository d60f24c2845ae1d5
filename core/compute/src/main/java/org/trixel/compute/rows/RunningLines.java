package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.rows.loops.RegisterLoops;
import org.trixel.compute.scan.RunningSteps;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.compute.state.StatePlan;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.RunningValue;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.Regridding;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.join.Match;
import org.trixel.mesh.Trixel;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/**
 * Advances a job's running values through the steps of each {@link Line}, and serves them to formulas. The parts of
 * {@code next} that read no running value are evaluated for all steps at once. The rest runs once a step, for the line's
 * strips and rows side by side, which are its <i>lanes</i>.
 */
final class RunningLines {
    /** Each is an array for a whole patch, however few of its cells the job's region holds. */
    private static final int MAX_COLUMNS = 128;

    private static final int STRIPS = COLUMNS / LANES;
    private static final int[] PLACES_OF_SLOTS = new int[Slots.MAX];

    static {
        Arrays.setAll(PLACES_OF_SLOTS, slot -> Sheet.index(0, slot));
    }

    private final Walk walk;
    private final RunningPatches patches;
    private final List<RunningValue> values;
    private final ExpressionProgram nexts;

    /** For each running value: by lane at the latest step, and laid out as a {@link Sheet} at every step. */
    private final double[][] current;

    private final double[][] history;

    /** For each strip's worth of lanes, its first column, and its row in the line. */
    private final int[] columnOfPart = new int[STRIPS * Slots.MAX];

    private final int[] rowOfPart = new int[STRIPS * Slots.MAX];
    private final int[] firstCells = new int[GridPatch.ROWS];

    // By cell, for each running value. The patch's are for each visit too.
    private double[][] ofPatch = {};
    private double[][] before = {};
    private double[][] after = {};

    private long[] footprint = {};
    private int parts;
    private int periodBefore;

    /** A bit for each stored step at which the values start again. */
    private int restarts;

    /** Gives the starts, and then the inputs of {@link #nexts}. */
    @SuppressWarnings("NullAway.Init") // Set by readFrom().
    private Formula inputs;

    /** It depends on the job alone, since all its scans, of any release, must write the same kind of carries. */
    static boolean canAdvance(Job job) {
        return job.joins().stream().allMatch(join -> join.match() instanceof Match.Cell)
                && job.formulas().runningColumns() <= MAX_COLUMNS
                && (job.spaceGroups() instanceof GroupLattice
                        || job.spaceGroups() instanceof Regridding
                        || job.spaceGroups() instanceof SpaceGroups.Whole)
                && new StatePlan(job.aggregates())
                        .onlyMoments()
                        .filter(parts -> parts.values().stream().noneMatch(each -> each.contains(Moments.Part.SQUARES)))
                        .isPresent();
    }

    RunningLines(Job job, ScanState state, Walk walk) {
        this.walk = walk;
        values = job.formulas().running();
        patches = new RunningPatches(state.carries(), job.formulas().runningColumns());
        nexts = ExpressionProgram.withInputs(
                Lists.transform(values, RunningValue::next),
                part -> !part.contains(Expression.Running.class::isInstance)
                        && !ExpressionInputs.of(part).isConstant());
        MemoryAccount.current().add(MemoryUse.FORMULAS, 2L * Double.BYTES * ExpressionProgram.LENGTH * values.size());
        current = new double[values.size()][ExpressionProgram.LENGTH];
        history = new double[values.size()][ExpressionProgram.LENGTH];
    }

    /** Before the first tile. The leaves in turn ask this for {@link #load}. */
    void readFrom(Formula.Leaves leaves) {
        List<Expression> expressions = new ArrayList<>(Lists.transform(values, RunningValue::start));
        for (ExpressionProgram.Input input : nexts.inputs()) {
            expressions.add(
                    input.expression() instanceof Expression.Running ? new Expression.Constant(0) : input.expression());
        }
        inputs = new Formula(expressions, false, walk.line, leaves);
    }

    void enterTile(Trixel trixel) {
        periodBefore = patches.enter(trixel);
    }

    void leaveTile(Trixel trixel, RunningSteps order) {
        patches.leave(trixel, order.lastPeriod());
        ofPatch = before = after = new double[0][];
    }

    void enter(RunningSteps order, RunningSteps.Run run, long[] inChunk) {
        GridPatch patch = (GridPatch) run.patch();
        restarts = 0;
        for (int step = run.first(); step < run.end(); step++) {
            restarts |= order.restartsAt(patch.time(step, 0), periodBefore)
                    ? 1 << patch.slots().storedStep(step)
                    : 0;
        }
        footprint = patch.rowMasks();
        for (int row = 1; row < GridPatch.ROWS; row++) {
            firstCells[row] = firstCells[row - 1] + Long.bitCount(footprint[row - 1]);
        }
        ofPatch = patches.valuesOf(
                new PatchFootprint(patch), inChunk, (restarts >>> patch.slots().storedStep(run.first()) & 1) != 0);
    }

    /** @param walks how many will follow. Each advances its own cells from where they are now. */
    void enterPass(int visit, int walks) {
        after = Arrays.copyOfRange(ofPatch, visit * values.size(), (visit + 1) * values.size());
        before = walks == 1 ? after : Arrays.stream(after).map(double[]::clone).toArray(double[][]::new);
    }

    /** For a line that still keeps all the cells of a row bitmap, at all the steps of its pass. */
    void advance(long[] cells) {
        inputs.run();
        listParts(cells);
        for (int value = 0; value < current.length; value++) {
            move(cells, before[value], current[value], /* isLoading= */ true);
        }
        List<ExpressionProgram.Input> operands = nexts.inputs();
        for (int left = walk.pass.steps; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            for (int value = 0; (restarts >>> step & 1) != 0 && value < current.length; value++) {
                gather(inputs.register(value), step, current[value]);
            }
            for (int i = 0; i < operands.size(); i++) {
                if (operands.get(i).expression() instanceof Expression.Running(int value)) {
                    System.arraycopy(current[value], 0, operands.get(i).values(), 0, parts * LANES);
                } else {
                    gather(
                            inputs.register(current.length + i),
                            step,
                            operands.get(i).values());
                }
            }
            nexts.run(parts * LANES);
            for (int value = 0; value < current.length; value++) {
                System.arraycopy(nexts.output(value), 0, current[value], 0, parts * LANES);
                record(current[value], step, history[value]);
            }
        }
        for (int value = 0; value < current.length; value++) {
            move(cells, after[value], current[value], /* isLoading= */ false);
        }
    }

    private void listParts(long[] cells) {
        parts = 0;
        for (int row = 0; row < walk.line.fold; row++) {
            for (int x = 0; x < COLUMNS; x += LANES) {
                columnOfPart[parts] = x;
                rowOfPart[parts] = row;
                parts += (char) (cells[walk.line.firstRow() + row] >>> x) == 0 ? 0 : 1;
            }
        }
    }

    /** Between the lanes and an array by cell. */
    private void move(long[] cells, double[] byCell, double[] lanes, boolean isLoading) {
        for (int part = 0; part < parts; part++) {
            int row = walk.line.firstRow() + rowOfPart[part];
            int x = columnOfPart[part];
            for (long left = cells[row] & 0xffffL << x; left != 0; left &= left - 1) {
                int cell = firstCells[row] + Long.bitCount(footprint[row] & Long.lowestOneBit(left) - 1);
                int lane = part * LANES + Long.numberOfTrailingZeros(left) - x;
                if (isLoading) {
                    lanes[lane] = byCell[cell];
                } else {
                    byCell[cell] = lanes[lane];
                }
            }
        }
    }

    private void gather(double[] register, int step, double[] lanes) {
        int[] entries = inputs.entries;
        for (int part = 0, steps = walk.line.slots.steps(); part < parts; part++) {
            int x = columnOfPart[part];
            int earlier = entries[x / LANES] & (1 << rowOfPart[part] * steps + step) - 1;
            System.arraycopy(
                    register,
                    RegisterLoops.startOf(entries, x) + LANES * Integer.bitCount(earlier),
                    lanes,
                    part * LANES,
                    LANES);
        }
    }

    private void record(double[] lanes, int step, double[] sheet) {
        for (int part = 0, steps = walk.line.slots.steps(); part < parts; part++) {
            System.arraycopy(
                    lanes, part * LANES, sheet, Sheet.index(columnOfPart[part], rowOfPart[part] * steps + step), LANES);
        }
    }

    /** As a {@link Formula.Loader}, once the line has been advanced. */
    void load(int value, int[] entries, double[] register) {
        for (int strip = 0, to = 0; strip < STRIPS; to += LANES * Integer.bitCount(entries[strip++])) {
            int slots = entries[strip];
            RegisterLoops.best()
                    .copy(
                            history[value],
                            strip * Sheet.STRIP,
                            PLACES_OF_SLOTS,
                            walk.line.keep,
                            strip * LANES,
                            slots,
                            slots,
                            register,
                            to,
                            LANES);
        }
    }
}

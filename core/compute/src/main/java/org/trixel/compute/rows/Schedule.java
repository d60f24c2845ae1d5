package org.trixel.compute.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.compute.state.CellCounts;
import org.trixel.job.group.ValueAxis;
import org.trixel.piece.GridPatch;
import org.trixel.piece.rows.Slots;

/**
 * All that follows from the times of a driving patch: each step's period and partners' steps, and its {@link Pass}es at
 * each visit. Most patches of a tile have the same times, and share one.
 */
final class Schedule {
    /** A join that reduces more steps than these is left to the general path, which then is quicker. */
    private static final int MAX_REDUCED_STEPS = 25;

    private static final int VISITS_KEPT = 64;

    private final GridPatch patch;
    private final Slots slots;

    /** By stored step, as are the rest. */
    private final int[] periods = new int[Slots.MAX];

    private final int[][][] partnerSteps;
    private final Map<Integer, List<Pass>> passes = new HashMap<>();
    private final Map<Integer, List<StepMap>> stepMaps = new HashMap<>();

    /** A bit for each step in the chunk. */
    private int inChunk;

    private boolean reducesTooMany;

    Schedule(GridPatch patch, PeriodFinder finder, List<Partner> partners) {
        this.patch = patch;
        slots = patch.slots();
        partnerSteps = new int[partners.size()][Slots.MAX][];
        for (int step = 0; step < patch.stepCount(); step++) {
            int stored = slots.storedStep(step);
            periods[stored] = finder.periodOf(patch, step);
            if (periods[stored] != PeriodFinder.OUTSIDE) {
                inChunk |= 1 << stored;
                for (int join = 0; join < partners.size(); join++) {
                    partnerSteps[join][stored] = partners.get(join).match(patch, step, MAX_REDUCED_STEPS + 1);
                    reducesTooMany |= partnerSteps[join][stored].length > MAX_REDUCED_STEPS;
                }
            }
        }
    }

    boolean reducesTooMany() {
        return reducesTooMany;
    }

    /** Counts a patch's cells in the chunk, and those of them that have no partner. */
    void count(Layout layout, CellCounts counts) {
        counts.addScanned((long) layout.cellCount * Integer.bitCount(inChunk));
        for (int join = 0; join < partnerSteps.length; join++) {
            long unmatched = 0;
            for (int left = inChunk; left != 0; left &= left - 1) {
                boolean hasStep = partnerSteps[join][Integer.numberOfTrailingZeros(left)].length > 0;
                unmatched += hasStep ? layout.reaches.get(join).unmatched : layout.cellCount;
            }
            counts.addUnmatched(join, unmatched);
        }
    }

    /** At the cursor's visit. Steps that fail a uniform condition, or fall in no category of the chunk, are in none. */
    List<Pass> passes(VisitCursor visit, Uniforms uniforms) {
        return visit.visitNumber() < VISITS_KEPT
                ? passes.computeIfAbsent(visit.visitNumber(), _ -> findPasses(visit, uniforms))
                : findPasses(visit, uniforms);
    }

    private List<Pass> findPasses(VisitCursor visit, Uniforms uniforms) {
        List<Pass> found = new ArrayList<>();
        for (int step = 0; step < patch.stepCount(); step++) {
            int stored = slots.storedStep(step);
            visit.moveToTimeOf(patch, step, 0);
            int category = (inChunk >>> stored & 1) == 0 ? ValueAxis.NONE : visit.category();
            if (category != ValueAxis.NONE && uniforms.pass(visit)) {
                Pass pass = passFor(found, visit.selectedLayers(), stored);
                pass.add(stored, periods[stored], category);
                uniforms.evaluate(visit, pass, stored);
            }
        }
        for (Pass pass : found) {
            pass.partnerSteps.addAll(stepMaps.computeIfAbsent(
                    pass.steps,
                    steps -> Arrays.stream(partnerSteps)
                            .map(ofStep -> new StepMap(ofStep, steps))
                            .toList()));
        }
        return found;
    }

    private Pass passFor(List<Pass> found, int[] layers, int step) {
        for (Pass pass : found.reversed()) {
            if (Arrays.equals(pass.layers, layers) && fitLevels(pass.steps | 1 << step)) {
                return pass;
            }
        }
        found.add(new Pass(slots, layers));
        return found.getLast();
    }

    private boolean fitLevels(int steps) {
        for (int[][] ofStep : partnerSteps) {
            int all = 0;
            for (int left = steps; left != 0; left &= left - 1) {
                all += ofStep[Integer.numberOfTrailingZeros(left)].length;
            }
            if (all > Slots.MAX && countDistinct(ofStep, steps) > Slots.MAX) {
                return false;
            }
        }
        return true;
    }

    private static int countDistinct(int[][] ofStep, int steps) {
        BitSet numbers = new BitSet();
        for (; steps != 0; steps &= steps - 1) {
            for (int number : ofStep[Integer.numberOfTrailingZeros(steps)]) {
                numbers.set(number);
            }
        }
        return numbers.cardinality();
    }
}

package org.trixel.compute.stage;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.trixel.compute.plain.JoinMatchers;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.job.Job;
import org.trixel.job.Stage;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.JobFormulas;
import org.trixel.job.expression.LayerSelection;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.mesh.Box;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * What one tile's scan reads of a stage: its patches, and the pages that they need. Only the blocks and steps within
 * reach are listed, and only the layers that {@code select} picks there. The caller fetches the {@link #wanted} pages
 * into {@link #pages} before it scans.
 */
public record StageInput(List<Patch> patches, List<StagePage.Address> wanted, Map<StagePage.Address, StagePage> pages) {
    static final int BYTES_PER_PATCH = 256;

    /** The cells that a tile owns, of a stage that drives the job. */
    public static StageInput driving(Job job, Chunk chunk, Stage stage, StageCells cells, Tile tile) {
        IntStream steps = stage.stepsIn(chunk.times().intersection(tile.period()))
                .filter(step -> chunk.mayTouch(
                        IngestUnit.Step.at(stage.step(step).time()).span()));
        StageInput input = of(stage, cells.ownedBy(tile.trixel(), chunk.box()), steps);
        input.want(layersRead(job, chunk, Expression.Value.DRIVER, input.patches));
        return input;
    }

    /** The cells of a stage that may be partners of some driving patches. */
    public static StageInput partners(
            Job job, Chunk chunk, Stage stage, StageCells cells, Join join, List<Patch> patches) {
        Box box = chunk.box();
        List<Patch> driving = patches.stream()
                .filter(patch ->
                        patch.times().overlaps(chunk.times()) && patch.extent().overlaps(box))
                .toList();
        if (driving.isEmpty()) {
            return of(stage, List.of(), IntStream.empty());
        }
        List<StageCells.Shape> blocks = cells.meeting(
                reachOf(join, box),
                driving.stream()
                        .map(Patch::extent)
                        .distinct()
                        .map(extent -> reachOf(join, extent))
                        .toList());
        TimeRange stamps =
                driving.stream().map(Patch::times).reduce(TimeRange::span).orElseThrow();
        StageInput input = of(stage, blocks, stage.stepsFor(join, stamps.intersection(chunk.times())));
        input.want(layersRead(job, chunk, job.joins().indexOf(join), driving));
        return input;
    }

    /** Meets the extent of every partner of the driving cells in a box. */
    public static Box reachOf(Join join, Box driving) {
        long millimetres = JoinMatchers.reachMillimetres(join);
        return join.match() instanceof Match.Cell ? driving : TrixelCover.around(driving, millimetres);
    }

    private static StageInput of(Stage stage, List<StageCells.Shape> blocks, IntStream steps) {
        StageInput input = new StageInput(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
        for (List<Integer> numbers : Lists.partition(Ints.asList(steps.toArray()), Patch.MAX_STEPS)) {
            MemoryAccount.current().add(MemoryUse.PATCHES, (long) BYTES_PER_PATCH * (blocks.size() + numbers.size()));
            BlockPatch.Steps shared = BlockPatch.Steps.of(stage, numbers);
            blocks.forEach(shape -> input.patches.add((Patch) shape.at(shared, input.pages)));
        }
        return input;
    }

    private void want(int[] layers) {
        for (Patch each : patches) {
            YieldPoint.offer();
            BlockPatch patch = (BlockPatch) each;
            MemoryAccount.current()
                    .add(MemoryUse.PARTNERS, (long) patch.bytesOfAPage() * layers.length * patch.stepCount());
            for (int layer : layers) {
                for (int step = 0; step < patch.stepCount(); step++) {
                    wanted.add(patch.addressOf(layer, step));
                }
            }
        }
    }

    /** All that a join may read, unless the driving steps and the visits alone decide which. A join that searches reads all. */
    private static int[] layersRead(Job job, Chunk chunk, int join, List<Patch> driving) {
        JobFormulas formulas = job.formulas();
        List<Expression> coordinates = formulas.selections().stream()
                .filter(selection -> selection.join() == join)
                .flatMap(selection -> selection.coordinates().stream())
                .toList();
        if (coordinates.isEmpty()
                || (join != Expression.Value.DRIVER && !(job.joins().get(join).match() instanceof Match.Cell))
                || job.driver().schema().geometry() instanceof Geometry.Swath
                || !coordinates.stream().allMatch(Expression::isUniform)) {
            return formulas.layersOf(join);
        }
        Set<Expression.Value> values = formulas.valuesOf(join);
        Set<Integer> layers = new TreeSet<>();
        VisitCursor visit = new VisitCursor(job, chunk);
        visit.forEachVisitAndStep(driving, () -> values.forEach(value -> layers.add(visit.layerOf(value))));
        layers.remove(LayerSelection.NO_LAYER);
        return Ints.toArray(layers);
    }
}

package org.trixel.node.query.scan;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.trixel.compute.stage.CurvilinearPositions;
import org.trixel.compute.stage.OwnedCells;
import org.trixel.compute.stage.RectilinearCells;
import org.trixel.compute.stage.StageCells;
import org.trixel.compute.stage.StageInput;
import org.trixel.job.Stage;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.stage.StagePages;
import org.trixel.node.query.stage.StagePositions;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobShare;
import org.trixel.piece.Patch;

/** Loads what a tile's scan reads of stages: it lists the patches on a core, and then fetches their pages. Thread-safe. */
public record StageLoader(StagePages pages, OwnedCells owned, StagePositions positions, CpuScheduler cpu) {
    /** For one {@code Scan} request. */
    final class OfScan {
        private final JobPlan plan;
        private final Chunk chunk;
        private final JobShare share;
        private final JobTrafficCounter traffic;
        private final Optional<String> site;

        /** @param site where the stages are kept; empty for a probe, which needs no pages */
        OfScan(JobPlan plan, Chunk chunk, JobShare share, JobTrafficCounter traffic, Optional<String> site) {
            this.plan = plan;
            this.chunk = chunk;
            this.share = share;
            this.traffic = traffic;
            this.site = site;
        }

        /** Empty unless a stage drives the job. */
        Optional<List<Patch>> driving(Tile tile) {
            pages.touch(plan);
            return load(
                    plan.job().driver(), (stage, cells) -> StageInput.driving(plan.job(), chunk, stage, cells, tile));
        }

        /** Empty unless the join's dataset is a stage. */
        Optional<List<Patch>> partners(Join join, List<Patch> driving) {
            return load(
                    join.dataset(),
                    (stage, cells) -> StageInput.partners(plan.job(), chunk, stage, cells, join, driving));
        }

        private Optional<List<Patch>> load(Dataset dataset, BiFunction<Stage, StageCells, StageInput> lister) {
            return plan.planOf(dataset).map(stage -> {
                MemoryAccount account = MemoryAccount.current();
                StageCells cells = cellsOf(stage.stage().orElseThrow());
                StageInput input = cpu.compute(
                        share,
                        () -> account.call(() -> lister.apply(stage.stage().orElseThrow(), cells)));
                site.ifPresent(kept -> pages.fetch(stage, input, kept, traffic));
                return input.patches();
            });
        }

        private StageCells cellsOf(Stage stage) {
            return switch (stage.grid().grid()) {
                case RectilinearGrid grid -> new RectilinearCells(grid, owned);
                case Geometry.CurvilinearGrid grid ->
                    plan.positionsOf(grid)
                            .flatMap(hidden -> positions.ifKnown(grid).or(() -> fetchPositions(grid, hidden)))
                            .orElseGet(CurvilinearPositions::new);
            };
        }

        private Optional<CurvilinearPositions> fetchPositions(Geometry.CurvilinearGrid grid, JobPlan hidden) {
            return site.map(kept -> positions.read(grid, input -> pages.fetch(hidden, input, kept, traffic)));
        }
    }
}

package org.trixel.node.query.stage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.trixel.compute.stage.Block;
import org.trixel.compute.stage.CurvilinearPositions;
import org.trixel.compute.stage.StageInput;
import org.trixel.compute.stage.StagePage;
import org.trixel.job.Stage;
import org.trixel.model.dataset.Geometry;
import org.trixel.piece.GridPatch;

/** Reads the positions of curvilinear stages from the hidden stage that has them, and keeps the latest. Thread-safe. */
public final class StagePositions {
    private static final int GRIDS_KEPT = 4;
    private static final Stage.Field LATITUDES = new Stage.Field(0, 0, 0, 0);
    private static final Stage.Field LONGITUDES = new Stage.Field(1, 0, 0, 0);

    /** A grid is known by the checksum of its positions, so all jobs can share them. */
    private final Cache<Geometry.CurvilinearGrid, CurvilinearPositions> known =
            CacheBuilder.newBuilder().softValues().maximumSize(GRIDS_KEPT).build();

    public Optional<CurvilinearPositions> ifKnown(Geometry.CurvilinearGrid grid) {
        return Optional.ofNullable(known.getIfPresent(grid));
    }

    /** @param fetcher gets the pages of the hidden stage, for a row of blocks at a time */
    public CurvilinearPositions read(Geometry.CurvilinearGrid grid, Consumer<StageInput> fetcher) {
        CurvilinearPositions positions = new CurvilinearPositions();
        for (int row = 0; row < grid.rows(); row += GridPatch.ROWS) {
            int[] blocks = Block.inRows(grid, row, row + 1).toArray();
            StageInput input = new StageInput(List.of(), new ArrayList<>(), new HashMap<>());
            for (int block : blocks) {
                input.wanted().add(new StagePage.Address(LATITUDES, block));
                input.wanted().add(new StagePage.Address(LONGITUDES, block));
            }
            fetcher.accept(input);
            for (int block : blocks) {
                positions.add(block, pageOf(input, LATITUDES, block), pageOf(input, LONGITUDES, block));
            }
        }
        checkState(!positions.isEmpty(), "A stored step gave no positions of its grid");
        known.put(grid, positions);
        return positions;
    }

    private static StagePage pageOf(StageInput input, Stage.Field field, int block) {
        return requireNonNull(input.pages().get(new StagePage.Address(field, block)));
    }
}

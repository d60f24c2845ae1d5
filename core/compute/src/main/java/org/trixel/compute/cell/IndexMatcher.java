package org.trixel.compute.cell;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.match.PartnerReader;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.state.LongIndex;
import org.trixel.compute.task.RecentValues;
import org.trixel.compute.task.TileInput;
import org.trixel.job.expression.CellCoordinate;
import org.trixel.job.join.Join;
import org.trixel.model.tile.Tile;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The {@code cell} match between two curvilinear grids with the very same positions. A driving cell's partner is the one
 * with its index in the file, at the closest eligible step, even where several cells share a position.
 */
public final class IndexMatcher {
    private static final long LAYER_BYTES = 4 << 20;

    private record Frame(PointPatch patch, int step) {}

    private record LayerKey(PointPatch patch, int layer) {}

    private final Join join;
    private final Tile tile;
    private final List<Patch> partners;
    private final PartnerSteps steps;
    private final RecentValues<LayerKey, Layer> layers = RecentValues.ofBytes(LAYER_BYTES, Layer::bytesHeld);
    private final PointBuffer scratch = new PointBuffer();
    private final double[] decoded = new double[Patch.MAX_CELLS];

    public IndexMatcher(Join join, TileInput input) {
        this.join = join;
        tile = input.tile();
        partners = input.partnersOf(join);
        steps = new PartnerSteps(join.eligibility(), partners);
    }

    public PartnerReader readerOf(Patch driver) {
        return new Reader((PointPatch) driver);
    }

    private final class Reader implements PartnerReader {
        private final PointPatch driver;
        private final LongIndex drivingCells = new LongIndex();
        private final ListMultimap<Long, Frame> framesByTime = ArrayListMultimap.create();

        /** For a partner's patch, the cell there of each driving cell, or -1. */
        private final RecentValues<PointPatch, int[]> links = new RecentValues<>(64, (_, _) -> 1);

        private int partnerStep;

        Reader(PointPatch driver) {
            this.driver = driver;
            Arrays.stream(driver.indexesInFile(scratch), 0, driver.cellCount()).forEach(drivingCells::add);
            for (Patch patch : partners) {
                for (int step = 0; step < patch.stepCount() && patch.extent().overlaps(driver.extent()); step++) {
                    framesByTime.put(patch.time(step, 0), new Frame((PointPatch) patch, step));
                }
            }
        }

        @Override
        public int moveTo(int step, int[] cells) {
            partnerStep = steps.closestTo(QueryPoints.timeOfStep(join, driver, step));
            return partnerStep == PartnerSteps.NONE ? cells.length : 0;
        }

        @Override
        public void read(int layer, int[] cells, int count, double[] values) {
            if (partnerStep == PartnerSteps.NONE) {
                Arrays.fill(values, 0, count, Double.NaN);
                return;
            }
            if (CellCoordinate.isLayer(layer)) {
                CellCoordinate coordinate = CellCoordinate.ofLayer(layer);
                for (int i = 0; i < count; i++) {
                    values[i] = coordinate.of(
                            driver.latitude(cells[i]), driver.longitude(cells[i]), steps.timeOf(partnerStep));
                }
                return;
            }
            int found = 0;
            for (Frame frame : framesByTime.get(steps.timeOf(partnerStep))) {
                found += read(frame, layer, cells, count, values);
            }
            if (found != count) {
                throw PartnerGrid.haloIsIncomplete(tile, join);
            }
        }

        /** Returns how many of the cells have their partner in the frame. */
        private int read(Frame frame, int layer, int[] cells, int count, double[] values) {
            int[] link = links.get(frame.patch, this::link);
            int found = 0;
            for (int i = 0; i < count; i++) {
                if (link[cells[i]] >= 0) {
                    if (found++ == 0) {
                        layers.get(new LayerKey(frame.patch, layer), _ -> frame.patch.layer(layer))
                                .decode(frame.step, decoded);
                    }
                    values[i] = decoded[link[cells[i]]];
                }
            }
            return found;
        }

        private int[] link(PointPatch partner) {
            int[] link = new int[driver.cellCount()];
            Arrays.fill(link, -1);
            long[] indexes = partner.indexesInFile(scratch);
            for (int cell = 0; cell < partner.cellCount(); cell++) {
                int driving = drivingCells.find(indexes[cell]);
                if (driving != LongIndex.ABSENT) {
                    link[driving] = cell;
                }
            }
            return link;
        }
    }
}

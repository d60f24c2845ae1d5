package org.trixel.node.export;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Box;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.ExportList;

/** Which units and pieces have a dataset's cells in a window at a snapshot, from the catalog alone. */
record ExportPlan(CatalogView catalog, Dataset dataset, long snapshot, CellWindow window) {
    /** In one request. */
    static final int MAX_GRANULES = 1024;

    private static final long MAX_PAGE_BYTES = 64 << 20;

    /** @param units the indexes of the wanted ones, among those of the batch's ingest */
    record Source(StoredBatch batch, Tile tile, List<Integer> units) {
        PieceKey key() {
            return new PieceKey(batch.id(), tile);
        }
    }

    ExportPlan {
        window = dataset.schema().isTimeless() ? new CellWindow(TimeRange.ALWAYS, window.region()) : window;
    }

    /** Its parts, in order of time, each of so few batches that the other methods can hold them. */
    Iterable<ExportPlan> pages() {
        return () -> Stream.iterate(
                        pageFrom(window.times().start()), page -> page.length() > 0, page -> pageFrom(page.end()))
                .map(page -> new ExportPlan(catalog, dataset, snapshot, window.during(page)))
                .iterator();
    }

    private TimeRange pageFrom(long start) {
        TimeRange rest = new TimeRange(start, window.times().end());
        return rest.length() == 0 || dataset.schema().isTimeless() ? rest : catalog.firstPage(dataset.id(), rest);
    }

    /** @param countsOnce whether a batch's cells of a granule count only in the window in which they begin */
    Collection<ExportList.Unit> units(boolean countsOnce) {
        Map<Long, ExportList.Unit> byKey = new TreeMap<>();
        OptionalLong cellsOfStep = cellsOfStep();
        for (StoredBatch batch : batches()) {
            TrixelException.throwIfInterrupted();
            double share = cellsOfStep.isPresent() ? 1 : shareInRegion(batch);
            for (StoredBatch.Unit unit : batch.unitsAt(snapshot)) {
                if (share > 0 && timesOf(unit).length() > 0) {
                    boolean isCounted =
                            !countsOnce || window.times().contains(unit.times().start());
                    ExportList.Unit part = ExportList.Unit.newBuilder()
                            .setGranule(unit.granule())
                            .setTimes(ModelWire.encode(timesOf(unit)))
                            .setCells(cellsOfStep.orElse(isCounted ? (long) Math.ceil(share * unit.cells()) : 0))
                            .build();
                    byKey.merge(
                            dataset.schema().isTimeless() ? 0 : unit.key(),
                            part,
                            cellsOfStep.isPresent() ? (first, _) -> first : ExportPlan::sum);
                }
            }
        }
        return byKey.values();
    }

    private static ExportList.Unit sum(ExportList.Unit one, ExportList.Unit other) {
        return one.toBuilder()
                .setTimes(ModelWire.encode(ModelWire.decode(one.getTimes()).span(ModelWire.decode(other.getTimes()))))
                .setCells(one.getCells() + other.getCells())
                .build();
    }

    /** Of a rectilinear grid's step, in the region. */
    private OptionalLong cellsOfStep() {
        return dataset.schema().geometry() instanceof RectilinearGrid grid
                ? OptionalLong.of(IntStream.range(0, grid.rows())
                                .map(grid::latitude)
                                .filter(window.region()::containsLatitude)
                                .count()
                        * IntStream.range(0, grid.columns())
                                .map(grid::longitude)
                                .filter(window.region()::containsLongitude)
                                .count())
                : OptionalLong.empty();
    }

    private double shareInRegion(StoredBatch batch) {
        return window.region().equals(Box.WORLD)
                ? 1
                : batch.footprint().stream()
                        .mapToInt(tile -> TrixelCover.mayTouch(tile.trixel(), window.region()) ? 1 : 0)
                        .average()
                        .orElse(0);
    }

    /** @param granules of a swath, those that are wanted */
    Iterable<Source> allSources(Set<String> granules) {
        return Iterables.concat(Iterables.transform(pages(), page -> page.sources(granules)));
    }

    /** For a source that cannot be had: whether it may have a cell to give. */
    boolean needs(Source source) {
        return source.batch().mayShowCells(source.tile(), window.times(), snapshot);
    }

    private Iterable<Source> sources(Set<String> granules) {
        return Iterables.concat(Iterables.transform(batches(), batch -> sourcesIn(batch, granules)));
    }

    private List<Source> sourcesIn(StoredBatch batch, Set<String> granules) {
        List<Integer> visible = batch.unitsNeededFrom(snapshot).stream()
                .filter(unit -> batch.isVisible(unit, snapshot))
                .toList();
        List<StoredBatch.Unit> units = batch.unitsAt(snapshot);
        checkState(
                units.size() == visible.size(),
                "%s lists %s of its %s units",
                batch.id(),
                units.size(),
                visible.size());
        boolean isSwath = dataset.schema().geometry() instanceof Geometry.Swath;
        List<Integer> wanted = IntStream.range(0, units.size())
                .filter(place -> timesOf(units.get(place)).length() > 0)
                .filter(place -> !isSwath || granules.contains(units.get(place).granule()))
                .mapToObj(visible::get)
                .toList();
        // Timeless tiles also have second copies of long steps.
        return batch.footprint().stream()
                .filter(tile -> !wanted.isEmpty()
                        && tile.isTimeless() == dataset.schema().isTimeless()
                        && mayOwnCells(tile))
                .flatMap(tile -> leavesOf(new Source(batch, tile, wanted)).stream())
                .toList();
    }

    /** By the tile map as it is now. */
    List<Source> leavesOf(Source source) {
        return catalog.tileMap().leaves(source.tile(), this::mayOwnCells).stream()
                .map(leaf -> new Source(source.batch(), leaf, source.units()))
                .toList();
    }

    private boolean mayOwnCells(Tile tile) {
        return tile.period().overlaps(window.times()) && TrixelCover.mayTouch(tile.trixel(), window.region());
    }

    /** Those in the window; of a step, its stamp. */
    private TimeRange timesOf(StoredBatch.Unit unit) {
        return window.times()
                .intersection(
                        unit.step().isPresent()
                                ? new TimeRange(
                                        unit.step().getAsLong(), unit.step().getAsLong() + 1)
                                : unit.times());
    }

    private List<StoredBatch> batches() {
        return MemoryAccount.currentOrLimitedTo(MAX_PAGE_BYTES)
                .call(() -> catalog.batches(dataset.id(), window.times(), snapshot));
    }
}

package org.trixel.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.model.cells.CellSink;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;
import org.trixel.piece.codec.BlockBuffer;

/**
 * Decodes the pieces of one part of an export into its sheets: one for a grid's steps, or one for each granule. A first
 * pass finds each sheet's units and cells, and a second writes the values in their places. Thread-safe.
 */
record ExportSheets(Dataset dataset, SnapshotName snapshot, CellWindow window, CellSink sink) {
    private record Found(SortedMap<Long, IngestUnit> units, CellRanks cells, LongSummaryStatistics times) {}

    private record Open(SheetShape shape, long[] unitKeys, CellSink.Sheet sheet, AtomicLongArray cellsOfUnits) {}

    /** Returns how many cells it has written. */
    long write(ExcerptSpool spool) {
        Map<String, Found> found = new ConcurrentHashMap<>();
        spool.forEachPatch(dataset, patch -> note(patch, found));
        Map<String, Open> open = new HashMap<>();
        try {
            found.forEach((name, contents) -> open.put(name, open(contents)));
            spool.forEachPatch(
                    dataset,
                    patch -> Optional.ofNullable(open.get(sheetOf(patch))).ifPresent(sheet -> write(patch, sheet)));
        } finally {
            open.values().forEach(each -> each.sheet().close());
        }
        return open.values().stream().mapToLong(ExportSheets::countWhole).sum();
    }

    private static String sheetOf(Patch patch) {
        return patch.unit(0) instanceof IngestUnit.Granule(String name) ? name : "";
    }

    private void note(Patch patch, Map<String, Found> found) {
        if (cellsInWindow(patch).findAny().isPresent()) {
            Found sheet = found.computeIfAbsent(
                    sheetOf(patch),
                    _ -> new Found(new ConcurrentSkipListMap<>(), new CellRanks(), new LongSummaryStatistics()));
            for (int step = 0; step < patch.stepCount(); step++) {
                sheet.units().putIfAbsent(unitOf(patch, step).key(), unitOf(patch, step));
            }
            if (patch instanceof PointPatch points) {
                sheet.cells()
                        .addAll(cellsInWindow(patch)
                                .mapToLong(points::indexInFile)
                                .toArray());
            }
            if (patch.unit(0) instanceof IngestUnit.Granule) {
                var times = cellsInWindow(patch)
                        .mapToLong(cell -> patch.time(0, cell))
                        .summaryStatistics();
                synchronized (sheet.times()) {
                    sheet.times().combine(times);
                }
            }
        }
    }

    private IngestUnit unitOf(Patch patch, int step) {
        return dataset.schema().isTimeless() ? IngestUnit.Step.TIMELESS : patch.unit(step);
    }

    /** A grid's patches come with only the steps that are wanted. */
    private IntStream cellsInWindow(Patch patch) {
        boolean isSwath = dataset.schema().geometry() instanceof Geometry.Swath;
        boolean isEverywhere = window.region().equals(Box.WORLD);
        return IntStream.range(0, patch.cellCount())
                .filter(cell -> (isEverywhere || window.region().contains(patch.latitude(cell), patch.longitude(cell)))
                        && (!isSwath || window.times().contains(patch.time(0, cell))));
    }

    private Open open(Found found) {
        List<IngestUnit> units = List.copyOf(found.units().values());
        SheetShape shape = switch (dataset.schema().geometry()) {
            case RectilinearGrid grid -> SheetShape.of(units, grid, window.region());
            case Geometry.CurvilinearGrid grid
            when window.region().equals(Box.WORLD) -> SheetShape.ofWhole(units, grid, found.cells());
            case Geometry.CurvilinearGrid grid -> SheetShape.of(units, grid, found.cells());
            case Geometry.Swath _ ->
                SheetShape.ofGranule(
                        units,
                        found.cells(),
                        window,
                        new TimeRange(found.times().getMin(), found.times().getMax() + 1));
        };
        return new Open(
                shape,
                Longs.toArray(found.units().keySet()),
                sink.create(dataset, snapshot, shape.layout()),
                new AtomicLongArray(units.size()));
    }

    /** So many cells of a patch, from one of them on, which are neighbours in the sheet too. */
    private record Run(int cell, long place, int length) {}

    private void write(Patch patch, Open target) {
        List<Run> runs = runsOf(patch, target.shape());
        if (runs.isEmpty()) {
            return;
        }
        if (patch instanceof PointPatch) {
            for (Run run : runs) {
                for (int cell = run.cell(); cell < run.cell() + run.length(); cell++) {
                    target.sheet()
                            .place(
                                    run.place() + cell - run.cell(),
                                    patch.latitude(cell),
                                    patch.longitude(cell),
                                    patch.time(0, cell));
                }
            }
        }
        int[] steps = IntStream.range(0, patch.stepCount())
                .map(step -> Arrays.binarySearch(
                        target.unitKeys(), unitOf(patch, step).key()))
                .toArray();
        double[] values = new double[Patch.MAX_CELLS];
        BlockBuffer buffer = new BlockBuffer();
        for (int layer = 0, layers = dataset.schema().layerCount(); layer < layers; layer++) {
            Layer stored = patch.layer(layer, buffer);
            for (int step = 0; step < steps.length; step++) {
                stored.decode(step, values);
                for (Run run : runs) {
                    target.sheet().write(steps[step], layer, run.place(), values, run.cell(), run.length());
                }
            }
        }
        int cells = runs.stream().mapToInt(Run::length).sum();
        IntStream.of(steps).forEach(step -> target.cellsOfUnits().addAndGet(step, cells));
    }

    private List<Run> runsOf(Patch patch, SheetShape shape) {
        long[] indexes = indexesOf(patch);
        int[] cells = cellsInWindow(patch).toArray();
        long[] places = IntStream.of(cells)
                .mapToLong(cell -> shape.placeOf().applyAsLong(indexes[cell]))
                .toArray();
        List<Run> runs = new ArrayList<>();
        for (int first = 0, end = 1; first < cells.length; end++) {
            if (end == cells.length || cells[end] != cells[end - 1] + 1 || places[end] != places[end - 1] + 1) {
                runs.add(new Run(cells[first], places[first], end - first));
                first = end;
            }
        }
        return runs;
    }

    private long[] indexesOf(Patch patch) {
        long[] indexes = new long[patch.cellCount()];
        switch (patch) {
            case PointPatch points -> Arrays.setAll(indexes, points::indexInFile);
            case GridPatch grid -> {
                long columns = ((RectilinearGrid) dataset.schema().geometry()).columns();
                int cell = 0;
                for (int row = 0; row < GridPatch.ROWS; row++) {
                    for (long mask = grid.rowMask(row); mask != 0; mask &= mask - 1) {
                        indexes[cell++] = (grid.firstRow() + row) * columns
                                + grid.firstColumn()
                                + Long.numberOfTrailingZeros(mask);
                    }
                }
            }
        }
        return indexes;
    }

    /** After a failover, some cells may have come twice. */
    private static long countWhole(Open sheet) {
        for (int unit = 0; unit < sheet.unitKeys().length; unit++) {
            long cells = sheet.cellsOfUnits().get(unit);
            checkState(
                    cells >= sheet.shape().cells(),
                    "A step came with %s of its %s cells",
                    cells,
                    sheet.shape().cells());
        }
        return sheet.unitKeys().length * sheet.shape().cells();
    }
}

package org.trixel.compute;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Htm;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;

/** The oracle for the matchers: it tries every cell of an archive, and knows nothing of tiles or indexes. */
final class BruteForceJoin {
    private final Join join;
    private final List<Cell> cells = new ArrayList<>();

    record Cell(Archive.Field field, int index, int latitude, int longitude, long time, long trixel) {
        String granule() {
            return field.unit() instanceof IngestUnit.Granule(String name) ? name : "";
        }

        TimeRange bounds() {
            return field.unit() instanceof IngestUnit.Step step ? step.bounds() : new TimeRange(time, time);
        }
    }

    BruteForceJoin(Join join, Archive archive) {
        this.join = join;
        for (Archive.Field field : archive.fields()) {
            for (int index = 0; index < field.latitudes().length; index++) {
                int latitude = field.latitudes()[index];
                int longitude = field.longitudes()[index];
                long time = field.unit() instanceof IngestUnit.Step step ? step.time() : field.times()[index];
                cells.add(new Cell(field, index, latitude, longitude, time, trixelOf(latitude, longitude)));
            }
        }
    }

    List<Cell> partners(int latitude, int longitude, long time) {
        Stream<Cell> eligible =
                cells.stream().filter(cell -> join.eligibility().admits(time, cell.time, cell.bounds()));
        ToLongFunction<Cell> distance =
                cell -> Distance.millimetres(latitude, longitude, cell.latitude, cell.longitude);
        long trixel = trixelOf(latitude, longitude);
        Stream<Cell> partners = switch (join.match()) {
            case Match.Nearest(long reach) ->
                eligible
                        .filter(cell -> distance.applyAsLong(cell) <= reach)
                        .min(Comparator.comparingLong(distance)
                                .thenComparingLong(cell -> Math.abs(cell.time - time))
                                .thenComparingLong(Cell::time)
                                .thenComparingInt(Cell::latitude)
                                .thenComparingInt(Cell::longitude)
                                .thenComparing(Cell::granule)
                                .thenComparingInt(Cell::index))
                        .stream();
            case Match.Radius(long reach, var _) -> eligible.filter(cell -> distance.applyAsLong(cell) <= reach);
            case Match.InTrixel _ -> eligible.filter(cell -> cell.trixel == trixel);
            case Match.Window(int rows, int columns, var _) ->
                eligible.filter(inRectangle(latitude, longitude, -rows, rows, -columns, columns));
            case Match.Offset(int rows, int columns) ->
                eligible.filter(inRectangle(latitude, longitude, rows, rows, columns, columns));
            case Match.Cell _ -> throw new IllegalArgumentException("Tested with the scan");
        };
        return partners.toList();
    }

    double value(List<Cell> partners, int layer) {
        double[] values = partners.stream()
                .mapToDouble(cell -> cell.field.layers().get(layer).value(cell.index))
                .filter(Double::isFinite)
                .toArray();
        if (!(join.match() instanceof Match.Reducing match)) {
            return values.length == 0 ? Double.NaN : values[0];
        }
        return switch (match.reduce()) {
            case COUNT -> values.length;
            case SUM -> sum(values);
            case MEAN -> sum(values) / values.length;
            case MIN -> Arrays.stream(values).min().orElse(Double.NaN);
            case MAX -> Arrays.stream(values).max().orElse(Double.NaN);
        };
    }

    private static double sum(double[] values) {
        return Arrays.stream(values)
                .mapToObj(BigDecimal::new)
                .reduce(BigDecimal::add)
                .map(BigDecimal::doubleValue)
                .orElse(Double.NaN);
    }

    private Predicate<Cell> inRectangle(int latitude, int longitude, int south, int north, int west, int east) {
        RectilinearGrid grid = (RectilinearGrid) join.dataset().schema().geometry();
        Cell centre = cells.stream()
                .filter(cell -> cell.latitude == latitude && cell.longitude == longitude)
                .findFirst()
                .orElseThrow();
        int row = centre.index / grid.columns();
        int column = centre.index % grid.columns();
        Set<Integer> columns = IntStream.rangeClosed(column + west, column + east)
                .mapToObj(other -> GridExtents.of(grid).wraps() ? Math.floorMod(other, grid.columns()) : other)
                .collect(Collectors.toSet());
        return cell -> cell.index / grid.columns() >= row + south
                && cell.index / grid.columns() <= row + north
                && columns.contains(cell.index % grid.columns());
    }

    private long trixelOf(int latitude, int longitude) {
        return join.match() instanceof Match.InTrixel(int level, var _) ? Htm.idOf(latitude, longitude, level) : 0;
    }
}

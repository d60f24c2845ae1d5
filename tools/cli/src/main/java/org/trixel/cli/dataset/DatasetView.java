package org.trixel.cli.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.DatasetInfo;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Durations;

/**
 * The answer of {@code trixel dataset}: one dataset's schema, halo and size. The components' names are the keys of the
 * JSON answer.
 *
 * @param grid rows and columns; empty for a swath
 * @param accumulation the length of time that each step is a sum over, if it is one
 * @param pendingHalo what ingests store while a widening is pending
 * @param units steps or granules
 * @param bytes of one copy
 */
record DatasetView(
        String name,
        String geometry,
        List<Integer> grid,
        String timing,
        String calendar,
        @Nullable String accumulation,
        List<Variable> variables,
        double haloKm,
        String haloTime,
        @Nullable PendingHalo pendingHalo,
        Map<String, String> readerOptions,
        long units,
        @Nullable String firstTime,
        @Nullable String lastTime,
        long cells,
        long bytes) {

    record PendingHalo(double haloKm, String haloTime) {
        static PendingHalo of(Halo halo) {
            return new PendingHalo(halo.millimetres() / 1e6, Durations.format(halo.millis()));
        }

        String describe() {
            return "a widening to %s km and %s, which ingests already store. Finish it with 'trixel dataset alter', or give that --cancel."
                    .formatted(haloKm, haloTime);
        }
    }

    static final List<String> HEADINGS = List.of("NAME", "GEOMETRY", "VARIABLES", "HOLDS", "CELLS", "SIZE");

    static DatasetView ofEmpty(Dataset dataset) {
        return of(new DatasetInfo(dataset, 0, Optional.empty(), 0, 0));
    }

    static DatasetView of(DatasetInfo info) {
        Dataset dataset = info.dataset();
        Schema schema = dataset.schema();
        return new DatasetView(
                dataset.name(),
                switch (schema.geometry()) {
                    case RectilinearGrid _ -> "rectilinear";
                    case Geometry.CurvilinearGrid _ -> "curvilinear";
                    case Geometry.Swath _ -> "swath";
                },
                switch (schema.geometry()) {
                    case RectilinearGrid grid -> List.of(grid.rows(), grid.columns());
                    case Geometry.CurvilinearGrid grid -> List.of(grid.rows(), grid.columns());
                    case Geometry.Swath _ -> List.of();
                },
                schema.timing().name().toLowerCase(Locale.ROOT),
                schema.calendar().cfName(),
                schema.accumulation().map(Object::toString).orElse(null),
                schema.variables(),
                dataset.halo().millimetres() / 1e6,
                Durations.format(dataset.halo().millis()),
                dataset.hasPendingWidening() ? PendingHalo.of(dataset.ingestHalo()) : null,
                dataset.readerOptions(),
                info.units(),
                info.times()
                        .map(times -> schema.calendar().format(times.start()))
                        .orElse(null),
                info.times()
                        .map(times -> schema.calendar().format(times.end() - 1))
                        .orElse(null),
                info.cells(),
                info.bytes());
    }

    List<String> row() {
        String names = variables.stream().map(Variable::name).collect(Collectors.joining(","));
        return List.of(name, shape(), names, holds(), HumanFormat.count(cells), HumanFormat.bytes(bytes));
    }

    String describe() {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("dataset", name));
        rows.add(List.of("geometry", shape()));
        rows.add(List.of("time", timing.equals("timeless") ? timing : timing + ", " + calendar + " calendar"));
        if (accumulation != null) {
            rows.add(List.of("steps", "accumulations over " + accumulation));
        }
        variables.forEach(variable -> rows.add(List.of("variable", describe(variable))));
        rows.add(List.of("halo", haloKm + " km and " + haloTime));
        if (pendingHalo != null) {
            rows.add(List.of("pending halo", pendingHalo.describe()));
        }
        readerOptions.forEach((option, value) -> rows.add(List.of("read with", "--" + option + " " + value)));
        rows.add(List.of("holds", holds() + (firstTime == null ? "" : ", " + firstTime + " to " + lastTime)));
        rows.add(List.of("cells", HumanFormat.count(cells) + ", in " + HumanFormat.bytes(bytes) + " a copy"));
        return HumanFormat.table(rows);
    }

    private static String describe(Variable variable) {
        String sampling = variable.sampling().describe();
        return variable.name()
                + (variable.units().isEmpty() ? "" : " [" + variable.units() + "]")
                + variable.dimensions().stream()
                        .map(dimension -> ", by " + dimension.name() + " ("
                                + dimension.values().size() + ")")
                        .collect(Collectors.joining())
                + variable.scalars().stream()
                        .map(scalar -> (scalar.doubt().isEmpty() ? ", at " : ", with the ") + scalar)
                        .collect(Collectors.joining())
                + (sampling.isEmpty() ? "" : ", " + sampling);
    }

    private String shape() {
        return grid.isEmpty() ? geometry : geometry + " " + grid.get(0) + " x " + grid.get(1);
    }

    private String holds() {
        return HumanFormat.count(units, grid.isEmpty() ? "granule" : "step");
    }
}

package org.trixel.cli.dataset;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.command.Choices;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.DatasetInfo;
import org.trixel.formats.read.reading.Reading;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.Durations;
import org.trixel.protocol.v1.CoverageProto;
import org.trixel.protocol.v1.DatasetRights;
import org.trixel.protocol.v1.EdgesProto;
import org.trixel.protocol.v1.RightsChange;

/**
 * The answer of {@code trixel dataset}: one dataset's schema, halo and size. The components' names are the keys of the
 * JSON answer.
 *
 * @param grid rows and columns; empty for a swath
 * @param accumulation the length of time that each step is a sum over, if it is one
 * @param pendingHalo what ingests store while a widening is pending
 * @param units steps or granules
 * @param bytes of one copy
 * @param south with the other three, a box round the cells' centres
 * @param resolution {@code lat} and {@code lon} in degrees for a rectilinear grid, or {@code km} for a curvilinear one
 * @param gaps the first hundred, each as the steps before and after it
 * @param attributes those of the file that it was created from
 * @param grants each user's right; shown only to the owner and operators
 */
record DatasetView(
        String name,
        String geometry,
        List<Integer> grid,
        String timing,
        String calendar,
        @Nullable String accumulation,
        List<VariableView> variables,
        double haloKm,
        String haloTime,
        @Nullable PendingHalo pendingHalo,
        String tiles,
        Map<String, String> readerOptions,
        long units,
        @Nullable String firstTime,
        @Nullable String lastTime,
        long cells,
        long bytes,
        @Nullable Double south,
        @Nullable Double north,
        @Nullable Double west,
        @Nullable Double east,
        Map<String, Double> resolution,
        @Nullable String timeStep,
        long gapCount,
        List<List<String>> gaps,
        List<SaveView> madeBy,
        Map<String, Object> attributes,
        @Nullable String owner,
        boolean restricted,
        Map<String, String> grants) {
    private static final int MAX_GAPS_PRINTED = 5;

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
        return of(new DatasetInfo(
                dataset,
                0,
                Optional.empty(),
                0,
                0,
                CoverageProto.getDefaultInstance(),
                List.of(),
                DatasetRights.getDefaultInstance()));
    }

    static DatasetView of(DatasetInfo info) {
        Dataset dataset = info.dataset();
        Schema schema = dataset.schema();
        CoverageProto coverage = info.coverage();
        Optional<EdgesProto> box = Optional.of(coverage.getBox()).filter(_ -> coverage.hasBox());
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
                schema.calendarName(),
                schema.accumulation().map(Object::toString).orElse(null),
                variablesOf(dataset),
                dataset.halo().millimetres() / 1e6,
                Durations.format(dataset.halo().millis()),
                dataset.hasPendingWidening() ? PendingHalo.of(dataset.ingestHalo()) : null,
                dataset.tileSize().label(),
                dataset.readerOptions(),
                info.units(),
                info.times()
                        .map(times -> schema.calendar().format(times.start()))
                        .orElse(null),
                info.times()
                        .map(times -> schema.calendar().format(times.end() - 1))
                        .orElse(null),
                info.cells(),
                info.bytes(),
                box.map(edges -> edges.getSouth() / 1e6).orElse(null),
                box.map(edges -> edges.getNorth() / 1e6).orElse(null),
                box.map(edges -> edges.getWest() / 1e6).orElse(null),
                box.map(edges -> edges.getEast() / 1e6).orElse(null),
                resolution(info),
                Strings.emptyToNull(coverage.getTimeStep()),
                coverage.getGapCount(),
                coverage.getGapsList().stream()
                        .map(gap -> List.of(
                                schema.calendar().format(gap.getAfter()),
                                schema.calendar().format(gap.getBefore())))
                        .toList(),
                Lists.transform(info.madeBy(), save -> SaveView.of(save, schema.calendar())),
                dataset.metadata().attributes(),
                Strings.emptyToNull(info.rights().getOwner()),
                info.rights().getIsRestricted(),
                info.rights().getGrantsList().stream()
                        .collect(ImmutableMap.toImmutableMap(
                                RightsChange.Grant::getUser, grant -> Choices.wordFor(grant.getRight()))));
    }

    List<String> row() {
        String names = variables.stream().map(view -> view.variable().name()).collect(Collectors.joining(","));
        return List.of(name, shape(), names, holds(), HumanFormat.count(cells), HumanFormat.bytes(bytes));
    }

    String describe() {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("dataset", name));
        if (attributes.get("title") instanceof String title) {
            rows.add(List.of("title", title));
        }
        if (owner != null) {
            rows.add(List.of("owner", owner + (restricted ? "; it is restricted" : "")));
        }
        grants.forEach((user, right) -> rows.add(List.of("grant", user + " may " + right)));
        rows.add(List.of("geometry", shape()));
        rows.add(List.of("time", timing.equals("timeless") ? timing : timing + ", " + calendar + " calendar"));
        if (accumulation != null) {
            rows.add(List.of("steps", "accumulations over " + accumulation));
        }
        addCoverage(rows);
        for (VariableView variable : variables) {
            rows.add(List.of("variable", variable.describe()));
            Stream.of(variable.longName(), variable.flags())
                    .filter(text -> !text.isEmpty())
                    .forEach(text -> rows.add(List.of("", "  " + text)));
        }
        rows.add(List.of("halo", haloKm + " km and " + haloTime));
        if (pendingHalo != null) {
            rows.add(List.of("pending halo", pendingHalo.describe()));
        }
        rows.add(List.of("tiles", tiles));
        Reading.describe(readerOptions).forEach(line -> rows.add(List.of("reading", line)));
        madeBy.forEach(save -> rows.add(List.of("saved", save.describe())));
        rows.add(List.of("holds", holds() + (firstTime == null ? "" : ", " + firstTime + " to " + lastTime)));
        rows.add(List.of("cells", HumanFormat.count(cells) + ", in " + HumanFormat.bytes(bytes) + " a copy"));
        return HumanFormat.table(rows);
    }

    private void addCoverage(List<List<String>> rows) {
        if (south != null) {
            String loosely = geometry.equals("swath") || resolution.isEmpty() ? "within " : "";
            rows.add(List.of(
                    "extent",
                    "%slatitudes %s to %s, longitudes %s to %s".formatted(loosely, south, north, west, east)));
        }
        if (resolution.containsKey("km")) {
            rows.add(List.of("resolution", "about " + resolution.get("km") + " km"));
        } else if (!resolution.isEmpty()) {
            rows.add(List.of("resolution", resolution.get("lat") + " x " + resolution.get("lon") + " degrees"));
        }
        if (timeStep != null) {
            rows.add(List.of(
                    "time step",
                    timeStep + ", with " + (gapCount == 0 ? "no gaps" : HumanFormat.count(gapCount, "gap"))));
            gaps.stream()
                    .limit(MAX_GAPS_PRINTED)
                    .forEach(gap -> rows.add(List.of("gap", "between " + String.join(" and ", gap))));
        }
    }

    private static Map<String, Double> resolution(DatasetInfo info) {
        CoverageProto coverage = info.coverage();
        if (coverage.getRowSpacing() > 0) {
            return ImmutableMap.of("lat", coverage.getRowSpacing() / 1e6, "lon", coverage.getColumnSpacing() / 1e6);
        }
        long millimetres = info.dataset().metadata().spacingMillimetres();
        return millimetres > 0 ? Map.of("km", millimetres / 1e6) : Map.of();
    }

    private static List<VariableView> variablesOf(Dataset dataset) {
        return dataset.schema().variables().stream()
                .map(variable -> new VariableView(variable, dataset.metadata().attributesOf(variable.name())))
                .toList();
    }

    private String shape() {
        return grid.isEmpty() ? geometry : geometry + " " + grid.get(0) + " x " + grid.get(1);
    }

    private String holds() {
        return HumanFormat.count(units, grid.isEmpty() ? "granule" : "step");
    }
}

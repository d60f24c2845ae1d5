package org.trixel.formats.write;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.formats.export.ExportNote;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellSink;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.AxisBounds;
import org.trixel.model.dataset.AxisEdges;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Restart;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.time.NoleapTime;

/** The names, dimensions and attributes of one exported file, in CF's terms. Every array is float64, or text in words of as many bytes. */
final class ExportHeader {
    private static final Pattern NOT_IN_NAMES = Pattern.compile("^[.@+-]|[^\\w.@+-]");

    record Axis(String name, int length) {}

    /**
     * @param known its values; none if they come with the cells
     * @param text its bytes in place of numbers, or none
     */
    record Entry(String name, List<Axis> axes, Map<String, Object> attributes, double[] known, byte[] text) {
        Entry(String name, List<Axis> axes, Map<String, Object> attributes, double[] known) {
            this(name, axes, attributes, known, new byte[0]);
        }

        boolean isText() {
            return text.length > 0;
        }

        /** Of its words of eight bytes. */
        long count() {
            return isText()
                    ? text.length / Double.BYTES
                    : axes.stream().mapToLong(Axis::length).reduce(1, Math::multiplyExact);
        }
    }

    final Dataset dataset;
    final CellSink.Layout layout;

    /** The rows, and any columns. */
    final List<Axis> plane;

    /** The coordinates, and then the dataset's variables in order. */
    final List<Entry> entries = new ArrayList<>();

    /** The names of the entries for {@code latitude}, {@code longitude} and any {@code time}. */
    final Map<String, String> coordinates = new LinkedHashMap<>();

    private final String federation;
    private final SnapshotName snapshot;
    private final String file;
    private final Set<String> taken = new HashSet<>();
    private final List<String> variableNames;
    private final Map<Variable.Dimension, Axis> levels = new HashMap<>();

    ExportHeader(String federation, Dataset dataset, SnapshotName snapshot, CellSink.Layout layout, String file) {
        this.federation = federation;
        this.dataset = dataset;
        this.snapshot = snapshot;
        this.layout = layout;
        this.file = file;
        List<Variable> variables = dataset.schema().variables();
        variableNames =
                variables.stream().map(variable -> unused(variable.name())).toList();
        plane = addPositions();
        List<Axis> steps = addTime();
        variables.forEach(
                variable -> variable.dimensions().forEach(each -> levels.computeIfAbsent(each, this::addLevels)));
        for (int index = 0; index < variables.size(); index++) {
            Variable variable = variables.get(index);
            List<Axis> axes = Streams.concat(
                            steps.stream(), variable.dimensions().stream().map(levels::get), plane.stream())
                    .toList();
            entries.add(new Entry(variableNames.get(index), axes, attributesOf(variable), new double[0]));
        }
    }

    Map<String, Object> attributes() throws IOException {
        Schema schema = dataset.schema();
        var note = new ExportNote(
                dataset.name(),
                federation,
                layout.window().text(),
                layout.extent().text(),
                file,
                layout.units().getFirst() instanceof IngestUnit.Granule(String name) ? name : file,
                entries.stream().map(Entry::name).toList(),
                coordinates,
                Streams.zip(schema.variables().stream(), variableNames.stream(), ExportNote.Series::of)
                        .toList(),
                schema.accumulation().map(Accumulation::millis).orElse(0L),
                dataset.readerOptions().getOrDefault(Restart.KEY, ""),
                dataset.generation());
        Map<String, Object> attributes = new LinkedHashMap<>();
        attributes.put(ExportNote.ATTRIBUTE, note.toJson());
        attributes.compute(
                ExportNote.CONSTANTS, (_, _) -> dataset.readerOptions().get("constant"));
        attributes.compute(
                ExportNote.REPEATED, (_, _) -> dataset.readerOptions().get("repeated"));
        attributes.put("Conventions", "CF-1.11");
        attributes.put("snapshot", snapshot.version());
        attributes.put("snapshot_id", snapshot.toString());
        attributes.putAll(described(dataset.metadata().attributes()));
        return attributes;
    }

    private List<Axis> addPositions() {
        String latitude = unused("lat");
        String longitude = unused("lon");
        List<Axis> axes = switch (dataset.schema().geometry()) {
            case RectilinearGrid _ -> List.of(new Axis(latitude, layout.rows()), new Axis(longitude, layout.columns()));
            case Geometry.CurvilinearGrid _ ->
                List.of(new Axis(unused("y"), layout.rows()), new Axis(unused("x"), layout.columns()));
            case Geometry.Swath _ -> List.of(new Axis(unused("cell"), layout.rows()));
        };
        boolean hasAxes = dataset.schema().geometry() instanceof RectilinearGrid;
        addPosition("latitude", latitude, "degrees_north", hasAxes ? axes.subList(0, 1) : axes, layout.latitudes());
        addPosition("longitude", longitude, "degrees_east", hasAxes ? axes.subList(1, 2) : axes, layout.longitudes());
        if (dataset.schema().geometry() instanceof RectilinearGrid grid && grid.rows() > 1 && grid.columns() > 1) {
            GridExtents extents = GridExtents.of(grid);
            if (!grid.hasUsualRows()) {
                addBounds(entries.get(0), layout.latitudes(), extents::rowOf, extents.rows(), grid.rowBounds());
            }
            if (!grid.hasUsualColumns()) {
                addBounds(
                        entries.get(1), layout.longitudes(), extents::columnOf, extents.columns(), grid.columnBounds());
            }
        }
        return axes;
    }

    /** The files' own; or a saved result's edges, rounded so that they hold the same positions. */
    private void addBounds(Entry axis, int[] centres, IntUnaryOperator lineOf, AxisEdges edges, AxisBounds own) {
        double[] bounds = new double[2 * centres.length];
        for (int index = 0; index < centres.length; index++) {
            int line = lineOf.applyAsInt(centres[index]);
            int before = Math.floorMod(2L * centres[index] - edges.start(line), 2 * Microdegrees.FULL_TURN);
            int after = edges.end(line) - edges.start(line) - before;
            int lower = own.isGiven() ? own.offsets()[2 * line] : -before / 2;
            int upper = own.isGiven() ? own.offsets()[2 * line + 1] : Math.ceilDiv(after, 2);
            bounds[2 * index] = (centres[index] + lower) / 1e6;
            bounds[2 * index + 1] = (centres[index] + upper) / 1e6;
        }
        String name = unused(axis.name() + "_bounds");
        axis.attributes().put("bounds", name);
        entries.add(new Entry(
                name, List.of(axis.axes().getFirst(), new Axis(unused(axis.name() + "_sides"), 2)), Map.of(), bounds));
    }

    private void addPosition(String role, String name, String units, List<Axis> axes, int[] microdegrees) {
        Map<String, Object> attributes = new TreeMap<>(Map.of("standard_name", role, "units", units));
        if (dataset.schema().geometry() instanceof Geometry.CurvilinearGrid) {
            attributes.put("_FillValue", Double.NaN);
        }
        coordinates.put(role, name);
        entries.add(new Entry(
                name,
                axes,
                attributes,
                IntStream.of(microdegrees).mapToDouble(each -> each / 1e6).toArray()));
    }

    /** Returns the axis of steps, if there is one. */
    private List<Axis> addTime() {
        Schema schema = dataset.schema();
        if (schema.isTimeless()) {
            return List.of();
        }
        Axis steps = new Axis(unused("time"), layout.units().size());
        coordinates.put("time", steps.name());
        Map<String, Object> attributes = new TreeMap<>(Map.of(
                "standard_name", "time", "units", "milliseconds since 1970-01-01", "calendar", schema.calendarName()));
        if (schema.geometry() instanceof Geometry.Swath) {
            entries.add(new Entry(steps.name(), plane, attributes, new double[0]));
            return List.of();
        }
        entries.add(new Entry(steps.name(), List.of(steps), attributes, ofSteps(step -> LongStream.of(step.time()))));
        if (schema.timing() == Schema.Timing.BOUNDED) {
            String bounds = unused("time_bounds");
            attributes.put("bounds", bounds);
            entries.add(new Entry(
                    bounds,
                    List.of(steps, new Axis(unused("ends"), 2)),
                    Map.of(),
                    ofSteps(step ->
                            LongStream.of(step.bounds().start(), step.bounds().end()))));
        }
        return List.of(steps);
    }

    /** A stored time, as the file counts it. */
    long inOwnCalendar(long time) {
        return dataset.schema().isNoleap() ? NoleapTime.fromStandard(time) : time;
    }

    private double[] ofSteps(Function<IngestUnit.Step, LongStream> times) {
        return layout.units().stream()
                .map(IngestUnit.Step.class::cast)
                .flatMapToLong(times)
                .map(this::inOwnCalendar)
                .asDoubleStream()
                .toArray();
    }

    private Axis addLevels(Variable.Dimension dimension) {
        // A reader would take it for the steps.
        String name = Ascii.equalsIgnoreCase(dimension.name(), "time") ? "class" : dimension.name();
        Axis axis = new Axis(unused(name), dimension.values().size());
        if (!dimension.texts().isEmpty()) {
            var text = PaddedText.of(dimension.texts(), Double.BYTES);
            List<Axis> axes = List.of(axis, new Axis(unused(name + "_length"), text.width()));
            entries.add(new Entry(axis.name(), axes, PaddedText.ATTRIBUTES, new double[0], text.bytes()));
            return axis;
        }
        Map<String, Object> attributes = new TreeMap<>(dimension.attributes());
        if (!dimension.meaning().isEmpty()) {
            attributes.put(dimension.isText() ? "labels" : "units", dimension.meaning());
        }
        entries.add(new Entry(axis.name(), List.of(axis), attributes, Doubles.toArray(dimension.values())));
        return axis;
    }

    private Map<String, Object> attributesOf(Variable variable) {
        Map<String, Object> attributes =
                new LinkedHashMap<>(described(dataset.metadata().attributesOf(variable.name())));
        attributes.put("_FillValue", Double.NaN);
        if (!variable.units().isEmpty()) {
            attributes.put("units", variable.units());
        }
        if (!(dataset.schema().geometry() instanceof RectilinearGrid)) {
            attributes.put("coordinates", String.join(" ", coordinates.values()));
        }
        Optional.ofNullable(coordinates.get("time"))
                .flatMap(variable.sampling()::cellMethods)
                .ifPresent(methods -> attributes.put("cell_methods", methods));
        return attributes;
    }

    /** Any client may have stored any attribute, and one such as {@code scale_factor} would change the values. */
    private static Map<String, Object> described(Map<String, Object> stored) {
        return Maps.filterKeys(
                stored,
                name -> name.matches(
                        "title|long_name|standard_name|flag_(meanings|values|masks)|summary|description|institution|source|references|license|comment"));
    }

    private String unused(String wanted) {
        String name = NOT_IN_NAMES.matcher(wanted).replaceAll("_");
        return taken.add(name) ? name : unused(name + "_");
    }
}

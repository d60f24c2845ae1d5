package org.trixel.simulation.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.trixel.client.IngestReport;
import org.trixel.client.Namesakes;
import org.trixel.client.PartLimits;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;
import org.trixel.simulation.world.Dice;
import org.trixel.testing.fixtures.ArraySource;

/**
 * A write in the oracle's model, which can also be sent through a real client: an ingest, a delete, or the drop of a
 * dataset, which names no units.
 *
 * @param units the new cells of each granule by its number, or step by its half-day; none for one that is deleted
 */
public record Change(Archive archive, SortedMap<Integer, List<Cell>> units) {
    /** What its client is told. Only an ingest has {@code replaced}. */
    public record Receipt(long version, long replaced) {}

    /** In half-days. The first lies outside every job's times, but its bounds may reach them. */
    private static final List<Integer> STEPS_OF_MEANS = List.of(-30, 0, 2, 5);

    /** In half-days. Three and three make the widest step that is not long. */
    private static final List<Integer> BOUNDS_BEFORE = List.of(0, 1, 3, 60);

    private static final List<Integer> BOUNDS_AFTER = List.of(1, 3, 7, 60);

    public static Change drawIngest(Archive archive, Dice dice) {
        SortedMap<Integer, List<Cell>> units = new TreeMap<>();
        for (int left = dice.between(1, 4); left > 0; left--) {
            int unit = drawUnit(archive, dice);
            units.put(
                    unit,
                    switch (archive) {
                        case TRACK -> drawGranule(dice);
                        case MEANS -> drawCells(drawBounds(unit, dice), dice);
                        case RAIN, CLOUD, LAND -> drawStep(unit, dice);
                    });
        }
        return new Change(archive, units);
    }

    public static Change drawDelete(Archive archive, Dice dice) {
        return new Change(archive, new TreeMap<>(Map.of(drawUnit(archive, dice), List.of())));
    }

    public static Change drop(Archive archive) {
        return new Change(archive, new TreeMap<>());
    }

    boolean isDrop() {
        return units.isEmpty();
    }

    boolean isIngest() {
        return !isDrop() && !requireNonNull(units.get(units.firstKey())).isEmpty();
    }

    /** Whether it would undo any of some changes to its archive, were it made after them. Two deletes commute. */
    boolean wouldUndo(List<Change> others) {
        if (isDrop()) {
            return others.stream().anyMatch(other -> other.isIngest() || other.isDrop());
        }
        Map<Integer, Change> latest = new TreeMap<>();
        for (Change other : others) {
            if (other.isDrop()) {
                latest.clear();
            }
            other.units.keySet().forEach(unit -> latest.put(unit, other));
        }
        return units.keySet().stream()
                .filter(latest::containsKey)
                .anyMatch(unit -> isIngest() || requireNonNull(latest.get(unit)).isIngest());
    }

    public Receipt makeThrough(TrixelClient client, PartLimits limits) {
        if (isIngest()) {
            List<Function<Dataset, CellSource>> files = new ArrayList<>();
            units.keySet().forEach(unit -> files.add(_ -> file(unit)));
            IngestReport report =
                    client.ingest(archive.label(), files, Namesakes.REPLACE, limits, ProgressListener.NONE);
            return new Receipt(report.version(), report.replaced());
        }
        return new Receipt(isDrop() ? client.dropDataset(archive.label()) : deleteThrough(client), 0);
    }

    private long deleteThrough(TrixelClient client) {
        int unit = units.firstKey();
        return archive == Archive.TRACK
                ? client.deleteGranule(archive.label(), "g" + unit)
                : client.deleteSteps(
                        archive.label(), new TimeRange(unit * Archive.STEP_MILLIS, (unit + 1) * Archive.STEP_MILLIS));
    }

    private CellSource file(int unit) {
        List<Cell> cells = requireNonNull(units.get(unit));
        List<List<LayerValues>> values = List.of(List.of(
                new LayerValues.Doubles(cells.stream().mapToDouble(Cell::value).toArray(), Packing.NONE)));
        if (archive != Archive.TRACK) {
            return ArraySource.ofGrid(archive.schema(), List.of(cells.getFirst().step()), values);
        }
        CellPositions positions = new CellPositions(
                Archive.microdegrees(cells.stream().map(Cell::lat)),
                Archive.microdegrees(cells.stream().map(Cell::lon)),
                cells.stream().mapToLong(Cell::time).toArray());
        return ArraySource.ofPoints(archive.schema(), List.of(new IngestUnit.Granule("g" + unit)), positions, values);
    }

    private static int drawUnit(Archive archive, Dice dice) {
        return switch (archive) {
            case LAND -> 0;
            case TRACK -> dice.between(0, 1);
            case MEANS -> dice.pick(STEPS_OF_MEANS);
            case RAIN, CLOUD -> dice.between(0, Archive.STEPS - 1);
        };
    }

    private static IngestUnit.Step drawBounds(int step, Dice dice) {
        int start = step - dice.pick(BOUNDS_BEFORE);
        int end = step + dice.pick(BOUNDS_AFTER);
        return new IngestUnit.Step(
                step * Archive.STEP_MILLIS, new TimeRange(start * Archive.STEP_MILLIS, end * Archive.STEP_MILLIS));
    }

    private static List<Cell> drawStep(int step, Dice dice) {
        return drawCells(IngestUnit.Step.at(step * Archive.STEP_MILLIS), dice);
    }

    private static List<Cell> drawCells(IngestUnit.Step step, Dice dice) {
        List<Cell> cells = new ArrayList<>();
        for (int lat : Archive.LATITUDES) {
            for (int lon : Archive.LONGITUDES) {
                cells.add(new Cell(lat, lon, step, dice.between(1, 999_999)));
            }
        }
        return cells;
    }

    private static List<Cell> drawGranule(Dice dice) {
        return dice.shuffled(drawStep(dice.between(0, Archive.STEPS - 1), dice)).subList(0, dice.between(1, 6));
    }

    @Override
    public String toString() {
        String verb = isDrop() ? "drop " : isIngest() ? "ingest " : "delete ";
        return verb + archive.label() + units.keySet();
    }
}

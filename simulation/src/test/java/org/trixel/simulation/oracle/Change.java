package org.trixel.simulation.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.cells.ArraySource;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.Packing;
import org.trixel.model.cells.Positions;
import org.trixel.model.cells.Unit;
import org.trixel.model.cells.Values;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;
import org.trixel.simulation.world.Dice;

/**
 * An ingest or a delete.
 *
 * @param units the new cells of each step or granule, by its number; none for one that is deleted
 */
public record Change(Archive archive, SortedMap<Integer, List<Cell>> units) {

    public static Change drawIngest(Archive archive, Dice dice) {
        SortedMap<Integer, List<Cell>> units = new TreeMap<>();
        for (int left = dice.between(1, 4); left > 0; left--) {
            int unit = drawUnit(archive, dice);
            units.put(unit, archive == Archive.TRACK ? drawGranule(dice) : drawStep(unit, dice));
        }
        return new Change(archive, units);
    }

    public static Change drawDelete(Dice dice) {
        Archive archive = dice.pick(List.of(Archive.RAIN, Archive.CLOUD, Archive.TRACK));
        return new Change(archive, new TreeMap<>(Map.of(drawUnit(archive, dice), List.of())));
    }

    /** Returns the version that was acknowledged. */
    public long makeThrough(TrixelClient client) {
        int first = units.firstKey();
        if (!units.get(first).isEmpty()) {
            List<Function<Dataset, CellSource>> files = new ArrayList<>();
            units.keySet().forEach(unit -> files.add(_ -> file(unit)));
            return client.ingest(archive.label(), files, ProgressListener.NONE).version();
        }
        return archive == Archive.TRACK
                ? client.deleteGranule(archive.label(), "g" + first)
                : client.deleteSteps(
                        archive.label(), new TimeRange(first * Archive.STEP_MILLIS, (first + 1) * Archive.STEP_MILLIS));
    }

    private CellSource file(int unit) {
        List<Cell> cells = units.get(unit);
        List<List<Values>> values = List.of(List.of(
                new Values.Doubles(cells.stream().mapToDouble(Cell::value).toArray(), Packing.NONE)));
        if (archive != Archive.TRACK) {
            return ArraySource.ofGrid(archive.schema(), List.of(Unit.Step.at(unit * Archive.STEP_MILLIS)), values);
        }
        Positions positions = new Positions(
                Archive.microdegrees(cells.stream().map(Cell::lat)),
                Archive.microdegrees(cells.stream().map(Cell::lon)),
                cells.stream().mapToLong(Cell::time).toArray());
        return ArraySource.ofPoints(archive.schema(), List.of(new Unit.Granule("g" + unit)), positions, values);
    }

    private static int drawUnit(Archive archive, Dice dice) {
        return switch (archive) {
            case LAND -> 0;
            case TRACK -> dice.between(0, 1);
            case RAIN, CLOUD -> dice.between(0, Archive.STEPS - 1);
        };
    }

    private static List<Cell> drawStep(int step, Dice dice) {
        List<Cell> cells = new ArrayList<>();
        for (int lat : Archive.LATITUDES) {
            for (int lon : Archive.LONGITUDES) {
                cells.add(new Cell(lat, lon, step * Archive.STEP_MILLIS, dice.between(1, 999_999)));
            }
        }
        return cells;
    }

    private static List<Cell> drawGranule(Dice dice) {
        return dice.shuffled(drawStep(dice.between(0, Archive.STEPS - 1), dice)).subList(0, dice.between(1, 6));
    }

    @Override
    public String toString() {
        return (units.get(units.firstKey()).isEmpty() ? "delete " : "ingest ") + archive.label() + units.keySet();
    }
}

package org.trixel.simulation.oracle;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.trixel.client.JobText;
import org.trixel.model.dataset.Halo;
import org.trixel.model.time.Calendar;
import org.trixel.simulation.world.Dice;

/**
 * A simulated job, with the oracle that computes its right answer cell by cell. It groups by day unless timeless, and
 * by 90 degrees or by trixel.
 */
public record Question(Archive driver, Partners partners, boolean exchanges, boolean byTrixel, boolean median) {
    private static final int GROUP_LEVEL = 2;

    /** @param groups by day and place, the entries of those that have cells */
    public record Answer(long cellsScanned, long unmatched, Map<String, List<Double>> groups) {}

    public static Question draw(Dice dice) {
        Partners partners = dice.pick(List.of(
                Partners.NONE,
                Partners.CELL,
                Partners.TIMELESS,
                Partners.TRIXEL,
                Partners.AROUND,
                Partners.AROUND_AND_BESIDE));
        boolean anyDriver = partners.haloNeeded().equals(Halo.NONE);
        Archive driver = anyDriver && dice.chance(0.25) ? Archive.TRACK : Archive.RAIN;
        return draw(driver, partners, dice);
    }

    /** One that joins by bounds or with the timeless dataset, and may be driven by either. */
    public static Question drawOfLongSteps(Dice dice) {
        if (dice.chance(0.25)) {
            Partners partners = dice.pick(List.of(Partners.TIMELESS, Partners.TIMELESS_TRIXEL, Partners.TIMELESS_NEAR));
            return draw(dice.pick(List.of(Archive.RAIN, Archive.MEANS, Archive.LAND)), partners, dice);
        }
        Partners partners = dice.pick(List.of(Partners.BOUNDS_CELL, Partners.BOUNDS_TRIXEL, Partners.BOUNDS_NEAR));
        return draw(dice.pick(List.of(Archive.RAIN, Archive.RAIN, Archive.TRACK, Archive.MEANS)), partners, dice);
    }

    private static Question draw(Archive driver, Partners partners, Dice dice) {
        boolean exchanges = !partners.haloNeeded().equals(Halo.NONE) && dice.chance(0.7);
        return new Question(driver, partners, exchanges, dice.chance(0.15), dice.chance(0.25));
    }

    public JobText text() {
        return new JobText("""
                from: %s
                %s%stime: [1970-01-01, 1970-01-0%d]
                group: {%s%s}
                compute:
                  cells: count(%1$s.v)
                  total: sum(%1$s.v)
                  joined: sum(%s.v)
                  picked: %s
                """.formatted(
                        driver.label(),
                        partners.text(),
                        exchanges ? "halo: exchange\n" : "",
                        1 + Archive.DAYS,
                        driver == Archive.LAND ? "" : "time: day, ",
                        byTrixel ? "trixel: " + GROUP_LEVEL : "degrees: 90",
                        partners == Partners.NONE ? driver.label() : "p",
                        (median ? "quantile(%s.v, 0.5)" : "max(%s.v)").formatted(driver.label())));
    }

    public Answer answerAt(History history, long snapshot) {
        List<Cell> driving = history.cells(driver, snapshot).stream()
                .filter(cell -> cell.time() >= 0)
                .toList();
        List<Cell> others = history.cells(partners.archive(), snapshot);
        Function<Cell, List<Cell>> partnersOf = cell -> partners.of(cell, others);
        Map<String, List<Double>> groups = new TreeMap<>();
        driving.stream()
                .collect(Collectors.groupingBy(this::groupOf))
                .forEach((group, cells) -> groups.put(group, entries(cells, partnersOf)));
        return new Answer(
                driving.size(),
                driving.stream().map(partnersOf).filter(List::isEmpty).count(),
                groups);
    }

    private String groupOf(Cell cell) {
        long day = cell.time() / Calendar.DAY_MILLIS;
        return byTrixel
                ? Received.sparseGroup(day, cell.trixel(GROUP_LEVEL))
                : Received.denseGroup(day * 8 + (cell.lat() + 90) / 90 * 4L + (cell.lon() + 180) / 90);
    }

    private List<Double> entries(List<Cell> cells, Function<Cell, List<Cell>> partnersOf) {
        int[] sorted = cells.stream().mapToInt(Cell::value).sorted().toArray();
        return List.of(
                (double) cells.size(),
                sum(cells),
                sum(cells.stream().map(partnersOf).flatMap(List::stream).toList()),
                (double) sorted[median ? (sorted.length - 1) / 2 : sorted.length - 1]);
    }

    private static double sum(List<Cell> cells) {
        return cells.isEmpty()
                ? Double.NaN
                : cells.stream().mapToLong(Cell::value).sum();
    }
}

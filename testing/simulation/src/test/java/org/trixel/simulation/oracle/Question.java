package org.trixel.simulation.oracle;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.client.JobText;
import org.trixel.model.dataset.Halo;
import org.trixel.model.time.Calendar;
import org.trixel.simulation.world.Dice;

/**
 * A simulated job, with the oracle that computes its right answer cell by cell. It groups by day unless timeless, and
 * by 90 degrees or by trixel.
 *
 * @param staged whether its total is of a stage that copies the driver's cells
 * @param running whether its total is of each position's sum so far
 */
public record Question(
        Archive driver,
        Partners partners,
        boolean exchanges,
        boolean byTrixel,
        boolean median,
        boolean staged,
        boolean running) {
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
        return new Question(driver, partners, exchanges, dice.chance(0.15), dice.chance(0.25), false, false);
    }

    public Question asAnalysis(Dice dice) {
        int form = driver == Archive.RAIN ? dice.pick(List.of(1, 2, 3)) : 0;
        return new Question(driver, partners, exchanges, byTrixel, median, (form & 1) != 0, (form & 2) != 0);
    }

    public JobText text() {
        return new JobText("""
                from: %s
                %s%stime: [1970-01-01, 1970-01-0%d]
                group: {%s%s}
                compute:
                  cells: count(%1$s.v)
                  total: sum(%s)
                  joined: sum(%s.v)
                  picked: %s
                """.formatted(
                driver.label(),
                joinsAndStages()
                        + (running ? "running: {so_far: {start: 0, next: so_far + %s}}\n".formatted(summed()) : ""),
                exchanges ? "halo: exchange\n" : "",
                1 + Archive.DAYS,
                driver == Archive.LAND ? "" : "time: day, ",
                byTrixel ? "trixel: " + GROUP_LEVEL : "degrees: 90",
                running ? "so_far" : summed(),
                partners == Partners.NONE ? driver.label() : "p",
                (median ? "quantile(%s.v, 0.5)" : "max(%s.v)").formatted(driver.label())));
    }

    private String joinsAndStages() {
        if (!staged) {
            return partners.text();
        }
        String others = partners.text().isEmpty() ? "}\n" : partners.text().replace("join: {", ", ");
        return """
            with: {s: {from: rain, time: [1970-01-01, 1970-01-09], group: {grid: rain, time: step}, compute: {v: max(rain.v)}}}
            join: {s: {match: cell}""" + others;
    }

    private String summed() {
        return staged ? "s.v" : driver.label() + ".v";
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
                .forEach((group, cells) -> groups.put(group, entries(cells, driving, partnersOf)));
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

    private List<Double> entries(List<Cell> cells, List<Cell> driving, Function<Cell, List<Cell>> partnersOf) {
        int[] sorted = cells.stream().mapToInt(Cell::value).sorted().toArray();
        return List.of(
                (double) cells.size(),
                sum(
                        running
                                ? cells.stream()
                                        .flatMap(cell -> upTo(cell, driving))
                                        .toList()
                                : cells),
                sum(cells.stream().map(partnersOf).flatMap(List::stream).toList()),
                (double) sorted[median ? (sorted.length - 1) / 2 : sorted.length - 1]);
    }

    private static Stream<Cell> upTo(Cell last, List<Cell> driving) {
        return driving.stream()
                .filter(cell -> cell.lat() == last.lat() && cell.lon() == last.lon() && cell.time() <= last.time());
    }

    private static double sum(List<Cell> cells) {
        return cells.isEmpty()
                ? Double.NaN
                : cells.stream().mapToLong(Cell::value).sum();
    }
}

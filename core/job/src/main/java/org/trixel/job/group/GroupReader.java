package org.trixel.job.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.JobFormulas;
import org.trixel.job.region.RegionFile;
import org.trixel.job.text.JobField;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Reads a job's {@code time}, {@code region} and {@code group} into a {@link Grouping}, while the job is bound. It also
 * sets the size of the chunks: the more state the aggregates need for each group, the fewer groups a chunk has.
 */
public final class GroupReader {
    private static final int MAX_GROUPS_PER_CHUNK = 1 << 18;

    /** The cost of a group up to which chunks have their largest size. A count costs 1. */
    private static final int ORDINARY_COST = 6;

    private final JobField group;
    private final Dataset driver;

    public GroupReader(JobField group, Dataset driver) {
        this.group = group;
        this.driver = driver;
    }

    public Grouping read(
            JobField time, JobField region, String regionsGeoJson, JobFormulas formulas, StampRule stamps) {
        Box box = box(region);
        TimeRange range = driver.schema().isTimeless() ? TimeRange.ALWAYS : range(time);
        return new Grouping(timeGroups(range), spaceGroups(box, regionsGeoJson), box, groupsPerChunk(formulas), stamps);
    }

    /** The names of the result's dimensions. */
    public List<String> dimensions() {
        List<String> names = new ArrayList<>();
        group.get("time")
                .optional()
                .map(JobField::text)
                .ifPresent(name -> names.add(name.contains("_of_") ? name : "time"));
        group.get("degrees").optional().ifPresent(_ -> names.addAll(List.of("lat", "lon")));
        group.get("trixel").optional().ifPresent(_ -> names.add("trixel"));
        group.get("regions").optional().ifPresent(_ -> names.add("region"));
        return names;
    }

    private TimeRange range(JobField time) {
        String advice = "Give the start and the end, which is excluded, as in 'time: [2015-01-01, 2016-01-01]'.";
        List<JobField> ends = time.required(advice).items();
        if (ends.size() != 2) {
            throw time.refusal("expected 2 times, but found %d. %s", ends.size(), advice);
        }
        long start = ends.getFirst().parsed(driver.schema().calendar()::parse);
        long end = ends.getLast().parsed(driver.schema().calendar()::parse);
        if (start >= end) {
            throw time.refusal(
                    "%s is not before %s. %s",
                    ends.getFirst().text(), ends.getLast().text(), advice);
        }
        return new TimeRange(start, end);
    }

    private static Box box(JobField region) {
        region.withKeys("south", "north", "west", "east");
        Box box = new Box(
                edge(region, "south", -90),
                edge(region, "north", 90),
                edge(region, "west", -180),
                edge(region, "east", 180));
        if (box.south() >= box.north()) {
            throw region.refusal("south must be less than north, by at least a microdegree.");
        }
        if (box.west() == box.east() || box.west() - box.east() == Microdegrees.FULL_TURN) {
            throw region.refusal(
                    "west and east leave nothing between them. For all longitudes write west: -180, east: 180.");
        }
        return box;
    }

    /** An edge that is left out is the world's. */
    private static int edge(JobField region, String side, int ofWorld) {
        JobField edge = region.get(side);
        return Microdegrees.round(edge.isPresent() ? edge.number(-Math.abs(ofWorld), Math.abs(ofWorld)) : ofWorld);
    }

    private TimeGroups timeGroups(TimeRange range) {
        JobField time = group.get("time");
        if (!time.isPresent()) {
            return new TimeGroups.Whole(range);
        }
        if (driver.schema().isTimeless()) {
            throw time.refusal("the driving dataset '%s' is timeless. Remove the grouping by time.", driver.name());
        }
        String name = time.oneOf("hour", "day", "month", "year", "hour_of_day", "day_of_year", "month_of_year")
                .toUpperCase(Locale.ROOT);
        Calendar calendar = driver.schema().calendar();
        return name.contains("_OF_")
                ? new CyclicPeriods(CyclicPeriods.Kind.valueOf(name), calendar, range)
                : new CalendarPeriods(CalendarStep.valueOf(name), calendar, range);
    }

    private SpaceGroups spaceGroups(Box region, String regionsGeoJson) {
        List<String> keys = Stream.of("degrees", "trixel", "regions")
                .filter(key -> group.get(key).isPresent())
                .toList();
        JobField label = group.get("label");
        if (label.isPresent() && !keys.contains("regions")) {
            throw label.refusal("this names a property of regions, and the job has none. Remove it.");
        }
        if (keys.isEmpty()) {
            return new SpaceGroups.Whole();
        }
        if (keys.size() > 1) {
            throw group.refusal("%s each group in space. Keep one of them.", String.join(" and ", keys));
        }
        JobField field = group.get(keys.getFirst());
        return switch (keys.getFirst()) {
            case "degrees" -> new SpaceGroups.Degrees(microdegrees(field), region);
            case "trixel" -> new SpaceGroups.Trixels(field.wholeNumber(0, Trixel.MAX_LEVEL));
            default -> {
                RegionFile file = RegionFile.read(
                        field.text(), regionsGeoJson, label.optional().map(JobField::text));
                String geoJson = RegionFile.isInline(field.text()) ? field.text() : regionsGeoJson;
                yield new SpaceGroups.Regions(
                        file.names(),
                        file.index(),
                        Hashing.sha256().hashString(geoJson, UTF_8).toString());
            }
        };
    }

    private static int microdegrees(JobField degrees) {
        int size = Microdegrees.round(degrees.number(0, 360));
        if (size == 0) {
            throw degrees.refusal("groups must be at least 0.000001 degrees wide.");
        }
        return size;
    }

    private static int groupsPerChunk(JobFormulas formulas) {
        int cost = Math.max(
                formulas.entries().size(),
                formulas.aggregates().stream().mapToInt(GroupReader::cost).sum());
        return Math.min(MAX_GROUPS_PER_CHUNK * ORDINARY_COST / cost, MAX_GROUPS_PER_CHUNK);
    }

    /** Roughly how much state a group needs, in counts. */
    private static int cost(Aggregate aggregate) {
        return switch (aggregate) {
            case Aggregate.Count _, Aggregate.Min _, Aggregate.Max _ -> 1;
            case Aggregate.Sum _, Aggregate.Mean _ -> 2;
            case Aggregate.WeightedMean _ -> 4;
            case Aggregate.Variance _, Aggregate.StandardDeviation _ -> 6;
            case Aggregate.Quantile _ -> 40;
        };
    }
}

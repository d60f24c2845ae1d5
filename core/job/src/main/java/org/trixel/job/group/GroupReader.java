package org.trixel.job.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.JobFormulas;
import org.trixel.job.region.RegionFile;
import org.trixel.job.text.JobField;
import org.trixel.job.text.JobFormats;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;

/**
 * Reads a job's {@code time}, {@code region} and {@code group} into a {@link Grouping}, while the job is bound. It also
 * sets the size of the chunks: the more state the aggregates need for each group, the fewer groups a chunk has.
 */
public final class GroupReader {
    private static final int MAX_GROUPS_PER_CHUNK = 1 << 18;

    /** The cost of a group up to which chunks have their largest size. A count costs 1. */
    private static final int ORDINARY_COST = 6;

    private record RegionsKey(String sha256, Optional<String> label, JobFormats formats) {}

    /** Jobs with the same file share its index. Held weakly, so that none outlasts the plans whose memory it is counted in. */
    private static final Map<RegionsKey, SpaceGroups.Regions> REGIONS_IN_USE = CacheBuilder.newBuilder()
            .weakValues()
            .maximumSize(64)
            .<RegionsKey, SpaceGroups.Regions>build()
            .asMap();

    private final JobField group;
    private final Dataset driver;
    private final Optional<Dataset> gridDataset;
    private final JobFormats formats;
    private final Function<Dataset, Optional<Grouping>> ofStage;

    /**
     * @param gridDataset the one that {@code grid} names, if it names one
     * @param ofStage gives a dataset's own grouping, if it is a stage
     */
    public GroupReader(
            JobField group,
            Dataset driver,
            Optional<Dataset> gridDataset,
            JobFormats formats,
            Function<Dataset, Optional<Grouping>> ofStage) {
        this.group = group;
        this.driver = driver;
        this.gridDataset = gridDataset;
        this.formats = formats;
        this.ofStage = ofStage;
    }

    public Grouping read(
            JobField time,
            JobField region,
            String regionsGeoJson,
            ValueGroups by,
            JobFormulas formulas,
            StampRule stamps) {
        Box box = box(region);
        TimeRange range = driver.schema().isTimeless() ? TimeRange.ALWAYS : range(time);
        TimeGroups periods = TimeGroupReader.read(group.get("time"), driver, range);
        SpaceGroups space = spaceGroups(box, regionsGeoJson);
        Box driving = switch (space) {
            case GridCells cells -> cells.bound(0, cells.rows(), 0, cells.columns());
            case Regridding regridding -> regridding.bound();
            default -> box;
        };
        return new Grouping(periods, by, merged(space), driving, groupsPerChunk(formulas), stamps);
    }

    private TimeRange range(JobField time) {
        Optional<Grouping> stage = ofStage.apply(driver);
        if (stage.isPresent() && !time.isPresent()) {
            TimeRange range = stage.get().time().range();
            return new TimeRange(stage.get().time().stretchAround(range.start()).start(), range.end());
        }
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

    private SpaceGroups spaceGroups(Box region, String regionsGeoJson) {
        List<String> keys = Stream.of("degrees", "grid", "trixel", "cells", "regions")
                .filter(key -> group.get(key).isPresent())
                .toList();
        JobField label = group.get("label");
        if (label.isPresent() && !keys.contains("regions")) {
            throw label.refusal("this names a property of regions, and the job has none. Remove it.");
        }
        JobField regrid = group.get("regrid");
        if (regrid.isPresent() && !keys.contains("grid") && !keys.contains("regions")) {
            throw regrid.refusal("this needs a target. Add 'grid', or 'regions' with a file of Points.");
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
            case "grid" -> regrid.isPresent() ? regridded(gridCells(field, region)) : gridCells(field, region);
            case "trixel" -> new SpaceGroups.Trixels(field.wholeNumber(0, Trixel.MAX_LEVEL));
            case "cells" -> swathCells(field);
            default -> regions(field.text(), regionsGeoJson, label.optional().map(JobField::text), region);
        };
    }

    private SpaceGroups swathCells(JobField field) {
        var _ = field.oneOf("each");
        formats.requireFormat9(field, "Grouping by cells");
        if (!(driver.schema().geometry() instanceof Geometry.Swath)) {
            throw field.refusal(
                    "'%s' is a grid. For each of its cells, write 'grid: %s' and 'time: step'.",
                    driver.name(), driver.name());
        }
        if (group.get("time").isPresent()) {
            throw group.get("time").refusal("each cell has one time. Remove this, and compute 'max(time)' to see it.");
        }
        return new SwathCells(List.of());
    }

    private SpaceGroups regions(String regions, String fileContent, Optional<String> label, Box region) {
        String geoJson = RegionFile.isInline(regions) ? regions : fileContent;
        String sha256 = Hashing.sha256().hashBytes(geoJson.getBytes(UTF_8)).toString();
        if (group.get("regrid").isPresent()) {
            RegridMethod method = method("nearest", "bilinear");
            return new Stations(
                    regriddedDriver(), RegionFile.readPoints(regions, fileContent, label), sha256, region, method);
        }
        RegionsKey key = new RegionsKey(sha256, label, formats);
        SpaceGroups.Regions known = REGIONS_IN_USE.get(key);
        if (known == null) {
            RegionFile file = RegionFile.read(regions, fileContent, label, formats);
            known = new SpaceGroups.Regions(
                    file.names(), formats.hasEarlierRules() ? file.index().withPoleToTheNorth() : file.index(), sha256);
            REGIONS_IN_USE.put(key, known);
        }
        return known;
    }

    private SpaceGroups regridded(SpaceGroups target) {
        if (!(target instanceof GridCells cells)) {
            throw group.get("regrid").refusal("the target must be a rectilinear grid. Name or describe one.");
        }
        return new RegriddedCells(regriddedDriver(), cells, method("nearest", "bilinear", "conservative"));
    }

    private RegridMethod method(String... choices) {
        RegridMethod named =
                RegridMethod.valueOf(group.get("regrid").oneOf(choices).toUpperCase(Locale.ROOT));
        return named == RegridMethod.BILINEAR && formats.isBeforeFormat8() ? RegridMethod.EARLIER_BILINEAR : named;
    }

    private RectilinearGrid regriddedDriver() {
        if (!(driver.schema().geometry() instanceof RectilinearGrid grid)) {
            throw group.get("regrid")
                    .refusal(
                            "'%s' is no rectilinear grid. Without 'regrid', each cell goes to the cell of 'grid' that holds it.",
                            driver.name());
        }
        return grid;
    }

    private SpaceGroups gridCells(JobField field, Box region) {
        Geometry geometry =
                gridDataset.map(dataset -> dataset.schema().geometry()).orElseGet(() -> NewGridReader.read(field));
        if (geometry instanceof Geometry.CurvilinearGrid cells
                && cells.equals(driver.schema().geometry())) {
            return new SpaceGroups.CurvilinearCells(cells.rows(), cells.columns());
        }
        if (!(geometry instanceof RectilinearGrid grid)) {
            throw field.refusal(
                    "'%s' is neither a rectilinear grid nor one with the very positions of '%s'. Name one that is, or use 'degrees'.",
                    field.text(), driver.name());
        }
        GridCells cells = new GridCells(grid, grid.axes(), region);
        if (cells.count() == 0) {
            throw field.refusal("the job's region holds the centre of no cell of this grid. Widen the region.");
        }
        return cells;
    }

    private SpaceGroups merged(SpaceGroups space) {
        JobField keep = group.get("keep");
        if (!keep.isPresent()) {
            return space;
        }
        if (!(space instanceof GroupLattice lattice)) {
            throw keep.refusal(
                    "this needs groups in rows and columns. Add 'degrees', or a rectilinear 'grid' without 'regrid'.");
        }
        return new MergedLattice(lattice, keep.oneOf("lat", "lon").equals("lat"));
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
        return groupsThatCost(cost);
    }

    /** How many a chunk may have. */
    static int groupsThatCost(int cost) {
        return Math.min(MAX_GROUPS_PER_CHUNK * ORDINARY_COST / cost, MAX_GROUPS_PER_CHUNK);
    }

    /** Roughly how much state a group needs, in counts. */
    private static int cost(Aggregate aggregate) {
        return switch (aggregate) {
            case Aggregate.Count _, Aggregate.Min _, Aggregate.Max _ -> 1;
            case Aggregate.Sum _, Aggregate.Mean _ -> 2;
            case Aggregate.WeightedMean _ -> 4;
            case Aggregate.Variance _, Aggregate.StandardDeviation _ -> 6;
            case Aggregate.AtMax _, Aggregate.AtMin _ -> 2;
            case Aggregate.Covariance _, Aggregate.Slope _, Aggregate.Correlation _ -> 12;
            case Aggregate.Quantile _ -> 40;
            case Aggregate.InterpolatedQuantile _ -> 80;
        };
    }
}

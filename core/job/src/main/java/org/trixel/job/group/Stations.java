package org.trixel.job.group;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Set;
import org.trixel.job.region.RegionFile;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.federation.Member;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/** Grouping by the Points of a GeoJSON file, with {@code regrid}. Every chunk holds them all. */
public final class Stations implements Regridding {
    /** Its four memberships in the map, and its name. */
    private static final long BYTES_PER_STATION = 600;

    private record Cell(int row, int column) {}

    private record Membership(int station, double weight) {}

    private final ResultAxis.Regions axis;
    private final ListMultimap<Cell, Membership> memberships = ArrayListMultimap.create(16, 1);
    private final Box bound;

    /** A point outside the region is an empty group. */
    Stations(RectilinearGrid driver, RegionFile.Points points, String sha256, Box region, RegridMethod method) {
        axis = new ResultAxis.Regions(points.names(), sha256);
        MemoryAccount.current().add(MemoryUse.REGIONS, bytesHeld());
        for (int station = 0; station < points.names().size(); station++) {
            YieldPoint.offer();
            int latitude = points.latitudes()[station];
            int longitude = points.longitudes()[station];
            if (region.contains(latitude, longitude)) {
                for (RegridMethod.Share row : method.rowsOf(driver, RegridMethod.Target.at(latitude))) {
                    for (RegridMethod.Share column : method.columnsOf(driver, RegridMethod.Target.at(longitude))) {
                        memberships.put(
                                new Cell(row.line(), column.line()),
                                new Membership(station, row.share() * column.share()));
                    }
                }
            }
        }
        Set<Cell> cells = memberships.isEmpty() ? Set.of(new Cell(0, 0)) : memberships.keySet();
        bound = RegriddedCells.around(
                driver,
                cells.stream().mapToInt(Cell::row).summaryStatistics(),
                cells.stream().mapToInt(Cell::column).summaryStatistics());
    }

    /** Of the file. */
    public String sha256() {
        return axis.sha256();
    }

    @Override
    public long firstGroupOf(int row, int column) {
        List<Membership> found = memberships.get(new Cell(row, column));
        return found.isEmpty() ? -1 : found.getFirst().station;
    }

    @Override
    public void forEachGroupOf(int row, int column, long first, long end, Member member) {
        memberships.get(new Cell(row, column)).forEach(each -> member.belongsTo(each.station, each.weight));
    }

    @Override
    public Box bound() {
        return bound;
    }

    @Override
    public long end() {
        return axis.names().size();
    }

    @Override
    public long axisValues() {
        return end();
    }

    @Override
    public long bytesHeld() {
        return BYTES_PER_STATION * end();
    }

    @Override
    public List<String> coordinates() {
        return List.of("region");
    }

    @Override
    public List<ResultAxis> axes() {
        return List.of(axis);
    }
}

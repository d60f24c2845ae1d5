package org.trixel.job.group;

import java.util.List;
import java.util.function.IntConsumer;
import org.trixel.job.region.RegionIndex;
import org.trixel.mesh.Box;
import org.trixel.model.result.ResultAxis;

/**
 * Numbers a job's groups in space, from {@link #first} up to, but not including, {@link #end}: from 0 in the order of
 * the result's axes, except that trixels and a swath's cells have ids. Positions are in microdegrees. Immutable.
 */
public sealed interface SpaceGroups
        permits SpaceGroups.Whole,
                RowsAndColumns,
                Regridding,
                SpaceGroups.CurvilinearCells,
                SwathCells,
                SpaceGroups.Trixels,
                SpaceGroups.Regions {
    default long first() {
        return 0;
    }

    long end();

    default long count() {
        return end() - first();
    }

    List<ResultAxis> axes();

    /** The names that its dimensions and their coordinates have in the result. */
    List<String> coordinates();

    /** Whether a driving cell's centre is all that decides its groups, in which it has no weight. */
    default boolean followFromCentres() {
        return switch (this) {
            case Whole _, GroupLattice _, Trixels _, Regions _ -> true;
            case CurvilinearCells _, SwathCells _, Regridding _ -> false;
        };
    }

    /** How many values its axes have between them. */
    default long axisValues() {
        return 0;
    }

    /** Roughly, in the heap. */
    default long bytesHeld() {
        return 0;
    }

    /** The job does not group in space. */
    record Whole() implements SpaceGroups {
        @Override
        public long end() {
            return 1;
        }

        @Override
        public List<String> coordinates() {
            return List.of();
        }

        @Override
        public List<ResultAxis> axes() {
            return List.of();
        }
    }

    /** Boxes of equal size in degrees, cut to the job's region. */
    record Degrees(DegreeRows latitudes, DegreeColumns longitudes) implements GroupLattice {
        public Degrees(int microdegrees, Box region) {
            this(new DegreeRows(microdegrees, region), new DegreeColumns(microdegrees, region));
        }

        /** The side of a box. */
        public int microdegrees() {
            return latitudes.size();
        }

        @Override
        public int rows() {
            return latitudes.count();
        }

        @Override
        public int columns() {
            return longitudes.count();
        }

        @Override
        public int rowOf(int latitude) {
            return latitudes.indexOf(latitude);
        }

        @Override
        public int columnOf(int longitude) {
            return longitudes.indexOf(longitude);
        }

        @Override
        public Box bound(int firstRow, int endRow, int firstColumn, int endColumn) {
            return longitudes.bound(latitudes.edge(firstRow), latitudes.edge(endRow), firstColumn, endColumn);
        }

        @Override
        public List<ResultAxis> axes() {
            return List.of(
                    new ResultAxis.Latitude(latitudes.centres(), microdegrees()),
                    new ResultAxis.Longitude(longitudes.centres(), microdegrees()));
        }
    }

    /** Each cell of the driver's curvilinear grid, numbered by its place in the file. */
    record CurvilinearCells(int rows, int columns) implements SpaceGroups {
        public CurvilinearCells {
            ResultLimits.checkPositions((long) rows * columns);
        }

        @Override
        public long end() {
            return (long) rows * columns;
        }

        @Override
        public long axisValues() {
            return end();
        }

        @Override
        public List<String> coordinates() {
            return List.of("y", "x", "lat", "lon");
        }

        /** The positions are stored with the cells, so the caller must add them. */
        @Override
        public List<ResultAxis> axes() {
            return List.of(
                    new ResultAxis.Cycle("y", 0, rows), new ResultAxis.Curvilinear(columns, new int[0], new int[0]));
        }
    }

    /** The result is sparse: it has only the trixels that hold cells. */
    record Trixels(int level) implements SpaceGroups {
        @Override
        public long first() {
            return 8L << 2 * level;
        }

        @Override
        public long end() {
            return 16L << 2 * level;
        }

        @Override
        public List<String> coordinates() {
            return List.of("trixel");
        }

        @Override
        public List<ResultAxis> axes() {
            return List.of(new ResultAxis.Trixels(level));
        }
    }

    /** The features of a GeoJSON file. A cell may lie in any number of them. Every chunk holds them all. */
    record Regions(List<String> names, RegionIndex index, String sha256) implements SpaceGroups {
        /** Gives each region that holds the position, once. */
        public void forEachAt(int latitude, int longitude, IntConsumer region) {
            index.forEachAt(latitude, longitude, region);
        }

        @Override
        public List<String> coordinates() {
            return List.of("region");
        }

        @Override
        public long end() {
            return names.size();
        }

        @Override
        public long axisValues() {
            return names.size();
        }

        @Override
        public long bytesHeld() {
            return index.bytesHeld()
                    + names.stream()
                            .mapToLong(name -> name.isEmpty() ? 4 : 48 + 2L * name.length())
                            .sum();
        }

        @Override
        public List<ResultAxis> axes() {
            return List.of(new ResultAxis.Regions(names, sha256));
        }
    }
}

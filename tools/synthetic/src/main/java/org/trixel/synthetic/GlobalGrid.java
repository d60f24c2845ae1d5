package org.trixel.synthetic;

import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * An evenly spaced grid of latitudes and longitudes over the whole sphere. The {@code step} is in microdegrees, and so
 * is the {@code inset} of the first cell's centre from the south pole and the antimeridian.
 */
public record GlobalGrid(int step, int rows, int columns, int inset) {
    /** With edges on the poles and the antimeridian, like a satellite product's. */
    static GlobalGrid ofCells(int step) {
        return new GlobalGrid(step, Microdegrees.HALF_TURN / step, Microdegrees.FULL_TURN / step, step / 2);
    }

    /** With centres on the poles and the antimeridian, like a reanalysis's. */
    static GlobalGrid ofPoints(int step) {
        return new GlobalGrid(step, Microdegrees.HALF_TURN / step + 1, Microdegrees.FULL_TURN / step, 0);
    }

    public int latitude(int row) {
        return row * step + inset - Microdegrees.QUARTER_TURN;
    }

    /** Columns wrap round the globe. */
    public int longitude(int column) {
        return Math.floorMod(column, columns) * step + inset - Microdegrees.HALF_TURN;
    }

    public int rowNear(int latitude) {
        return Math.clamp((latitude + Microdegrees.QUARTER_TURN) / step, 0, rows - 1);
    }

    public int columnNear(int longitude) {
        return Math.floorMod((longitude + Microdegrees.HALF_TURN) / step, columns);
    }

    public long cellsIn(Box box) {
        return IntStream.range(0, rows)
                        .map(this::latitude)
                        .filter(box::containsLatitude)
                        .count()
                * IntStream.range(0, columns)
                        .map(this::longitude)
                        .filter(box::containsLongitude)
                        .count();
    }

    RectilinearGrid geometry() {
        return new RectilinearGrid(
                IntStream.range(0, rows).map(this::latitude).toArray(),
                IntStream.range(0, columns).map(this::longitude).toArray());
    }
}

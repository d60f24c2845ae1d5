package org.trixel.synthetic;

import java.util.stream.IntStream;
import org.trixel.mesh.Microdegrees;

/**
 * A static pattern of swirling fractal noise, computed once on a global grid, with a mean of 0 and a standard deviation
 * of 1.
 */
final class Texture {
    private static final float SWIRL = 0.55f;

    private final GlobalGrid grid;
    private final float[][] rows;

    /** @param degrees the size of its largest features */
    Texture(GlobalGrid grid, int seed, double degrees, int octaves) {
        this.grid = grid;
        this.rows = new float[grid.rows()][grid.columns()];
        float[] sines = new float[grid.columns()];
        float[] cosines = new float[grid.columns()];
        for (int column = 0; column < grid.columns(); column++) {
            sines[column] = (float) StrictMath.sin(radians(grid.longitude(column)));
            cosines[column] = (float) StrictMath.cos(radians(grid.longitude(column)));
        }
        double radius = 1 / Math.toRadians(degrees);
        IntStream.range(0, rows.length).parallel().forEach(row -> {
            float ring = (float) (radius * StrictMath.cos(radians(grid.latitude(row))));
            float z = (float) (radius * StrictMath.sin(radians(grid.latitude(row))));
            for (int column = 0; column < sines.length; column++) {
                rows[row][column] = swirled(seed, octaves, ring * cosines[column], ring * sines[column], z);
            }
        });
        standardise();
    }

    GlobalGrid grid() {
        return grid;
    }

    float[] row(int row) {
        return rows[row];
    }

    float near(int latitude, int longitude) {
        return rows[grid.rowNear(latitude)][grid.columnNear(longitude)];
    }

    private static float swirled(int seed, int octaves, float x, float y, float z) {
        float across = SWIRL * Noise.fractal(seed + 100, 1, y + 0.5f, z + 0.3f, x);
        float up = SWIRL * Noise.fractal(seed + 200, 1, z, x + 0.4f, y + 0.6f);
        return Noise.fractal(seed, octaves, x + across, y - across, z + up);
    }

    private void standardise() {
        double sum = 0;
        double squares = 0;
        for (float[] row : rows) {
            for (float value : row) {
                sum += value;
                squares += value * value;
            }
        }
        double count = (double) grid.rows() * grid.columns();
        float mean = (float) (sum / count);
        float scale = (float) (1 / Math.sqrt(squares / count - mean * mean));
        for (float[] row : rows) {
            for (int column = 0; column < row.length; column++) {
                row[column] = (row[column] - mean) * scale;
            }
        }
    }

    private static double radians(int microdegrees) {
        return Math.toRadians(Microdegrees.toDegrees(microdegrees));
    }
}

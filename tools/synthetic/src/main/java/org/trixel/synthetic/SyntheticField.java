package org.trixel.synthetic;

import java.util.Arrays;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.Packing;

/**
 * Generates one quantity, such as rain or temperature, on a global grid for any hour. The values are the same on every
 * machine. Thread-safe.
 */
sealed interface SyntheticField {
    /** Sets the values of the range. */
    void fill(RowRange rowRange, int hour, int row);

    /** What turns the numbers that {@link #fill} gives into values. */
    default Packing packing() {
        return Packing.NONE;
    }

    /** Weather systems that last for days, and the cells within them that last for hours. */
    record Weather(GlobalGrid grid, int seed, MovingTexture systems, MovingTexture cells) {
        Weather(GlobalGrid grid, int seed) {
            this(
                    grid,
                    seed,
                    new MovingTexture(new Texture(grid, Noise.hash(seed, 1), 10, 4), Noise.hash(seed, 2), 72),
                    new MovingTexture(new Texture(grid, Noise.hash(seed, 3), 1.6, 3), Noise.hash(seed, 4), 12));
        }

        double latitude(int row) {
            return Microdegrees.toDegrees(grid.latitude(row));
        }

        float speckle(int grain, int column) {
            return Noise.white(grain, column < grid.columns() ? column : column - grid.columns());
        }

        /** The seed of one row's speckle. */
        int grain(int hour, int row) {
            return Noise.hash(Noise.hash(seed, hour), row);
        }
    }

    /** In mm/h: about 87% zeros and 1% missing, and every bit of a wet cell's mantissa in use. */
    record Rain(Weather weather) implements SyntheticField {
        private static final float DRYNESS = 1.24f;
        private static final float GAP = 2.3f;
        private static final int GAPS_AHEAD_HOURS = 1001;

        @Override
        public void fill(RowRange rowRange, int hour, int row) {
            float[] out = rowRange.values();
            Arrays.fill(out, climate(weather.latitude(row)) - DRYNESS);
            weather.systems().addTo(out, 0.85f, hour, row, rowRange);
            weather.cells().addTo(out, 0.52f, hour, row, rowRange);
            float[] gaps = rowRange.spare();
            Arrays.fill(gaps, 0);
            weather.cells().addTo(gaps, 1, hour + GAPS_AHEAD_HOURS, row, rowRange);
            int grain = weather.grain(hour, row);
            for (int i = 0; i < out.length; i++) {
                out[i] = gaps[i] > GAP ? Float.NaN : out[i] <= 0 ? 0 : rate(out[i], grain, rowRange.firstColumn() + i);
            }
        }

        private float rate(float excess, int grain, int column) {
            float jitter = 1 + 0.3f * weather.speckle(grain, column);
            return (0.002f + excess * (0.8f + excess * (1.5f + excess * excess))) * jitter;
        }

        /** Wet along the equator and the storm tracks, dry in the subtropics and at the poles. */
        private static float climate(double latitude) {
            return (float) (1.35 * bump(latitude, 4, 9) + 1.1 * bump(Math.abs(latitude), 48, 15) - 0.45);
        }

        private static double bump(double x, double centre, double width) {
            return StrictMath.exp(-(x - centre) * (x - centre) / (width * width));
        }
    }

    /**
     * 0 is clear, which a third of the cells are; 1 and 2 are doubtful, and 3 is cloudy. It does not follow the rain.
     */
    record Cloud(Weather weather) implements SyntheticField {
        @Override
        public void fill(RowRange rowRange, int hour, int row) {
            float[] out = rowRange.values();
            Arrays.fill(out, 0);
            weather.systems().addTo(out, 0.6f, hour, row, rowRange);
            weather.cells().addTo(out, 0.8f, hour, row, rowRange);
            for (int i = 0; i < out.length; i++) {
                out[i] = (out[i] > -0.43f ? 1 : 0) + (out[i] > -0.15f ? 1 : 0) + (out[i] > 0.15f ? 1 : 0);
            }
        }
    }

    /** In mm/h, as rain products are published: in steps of 0.01, with a tenth of the cells wet. */
    record Showers(Weather weather) implements SyntheticField {
        private static final float DRYNESS = 1.4f;

        @Override
        public void fill(RowRange rowRange, int hour, int row) {
            float[] out = moisture(rowRange, hour, row);
            int grain = weather.grain(hour, row);
            for (int i = 0; i < out.length; i++) {
                float excess = Math.max(0, out[i] - DRYNESS);
                float jitter = 1 + 0.3f * weather.speckle(grain, rowRange.firstColumn() + i);
                out[i] = (float) (Math.rint(100 * jitter * excess * (0.8f + excess * (1.5f + excess * excess))) * 0.01);
            }
        }

        private float[] moisture(RowRange rowRange, int hour, int row) {
            float[] out = rowRange.values();
            Arrays.fill(out, Rain.climate(weather.latitude(row)));
            weather.systems().addTo(out, 0.85f, hour, row, rowRange);
            weather.cells().addTo(out, 0.52f, hour, row, rowRange);
            return out;
        }
    }

    /** The classes of {@link Cloud} on a grid of their own, but they follow some showers: a clear sky is mostly dry. */
    record Sky(Showers showers, GlobalGrid grid) implements SyntheticField {
        private static final int OWN_CELLS_AHEAD_HOURS = 501;

        @Override
        public void fill(RowRange rowRange, int hour, int row) {
            GlobalGrid fine = showers.weather().grid();
            int fineRow = fine.rowNear(grid.latitude(row));
            RowRange whole = new RowRange(0, fine.columns());
            float[] moisture = showers.moisture(whole, hour, fineRow);
            showers.weather().cells().addTo(moisture, 0.8f, hour + OWN_CELLS_AHEAD_HOURS, fineRow, whole);
            float[] out = rowRange.values();
            for (int i = 0; i < out.length; i++) {
                float near = moisture[fine.columnNear(grid.longitude((rowRange.firstColumn() + i) % grid.columns()))];
                out[i] = (near > -0.55f ? 1 : 0) + (near > -0.2f ? 1 : 0) + (near > 0.2f ? 1 : 0);
            }
        }
    }

    /** Temperature as 16-bit integers with a scale and an offset, as in ERA5's files. */
    record Packed(Temperature temperature) implements SyntheticField {
        private static final Packing PACKING = new Packing(0.0019073777370870527, 268.4137268066406);

        @Override
        public void fill(RowRange rowRange, int hour, int row) {
            temperature.fill(rowRange, hour, row);
            float[] out = rowRange.values();
            for (int i = 0; i < out.length; i++) {
                long number = Math.round((out[i] - PACKING.offset()) / PACKING.scale());
                out[i] = Math.clamp(number, -Short.MAX_VALUE + 1, Short.MAX_VALUE);
            }
        }

        @Override
        public Packing packing() {
            return PACKING;
        }
    }

    /** In K: dense, never missing, and with noise in its low bits. */
    record Temperature(Weather weather) implements SyntheticField {
        @Override
        public void fill(RowRange rowRange, int hour, int row) {
            float[] out = rowRange.values();
            double latitude = weather.latitude(row);
            Arrays.fill(out, (float) (300 - latitude * latitude / 150));
            weather.systems().addTo(out, (float) (1.5 + Math.abs(latitude) / 15), hour, row, rowRange);
            weather.cells().addTo(out, 0.6f, hour, row, rowRange);
            int grain = weather.grain(hour, row);
            for (int i = 0; i < out.length; i++) {
                out[i] += 0.05f * weather.speckle(grain, rowRange.firstColumn() + i);
            }
        }
    }
}

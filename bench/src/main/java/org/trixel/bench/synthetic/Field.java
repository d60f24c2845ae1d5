package org.trixel.bench.synthetic;

import java.util.Arrays;
import org.trixel.mesh.Microdegrees;

/** One quantity on a global grid, for every hour. The same on every machine; thread-safe. */
sealed interface Field {
    /** Fills {@code out} with a stretch of one row, which may wrap round the globe. */
    void fill(float[] out, int hour, int row, int firstColumn);

    /** Weather systems that last for days, and the cells within them that last for hours. */
    record Weather(GlobalGrid grid, int seed, Flow systems, Flow cells) {
        Weather(GlobalGrid grid, int seed) {
            this(
                    grid,
                    seed,
                    new Flow(new Texture(grid, Noise.hash(seed, 1), 10, 4), Noise.hash(seed, 2), 72),
                    new Flow(new Texture(grid, Noise.hash(seed, 3), 1.6, 3), Noise.hash(seed, 4), 12));
        }

        double latitude(int row) {
            return Microdegrees.toDegrees(grid.latitude(row));
        }

        /** The seed of one row's white noise, whose key is the column. */
        int grain(int hour, int row) {
            return Noise.hash(Noise.hash(seed, hour), row);
        }
    }

    /** In mm/h: about 87% zeros and 1% missing, and every bit of a wet cell's mantissa in use. */
    record Rain(Weather weather) implements Field {
        private static final float DRYNESS = 1.24f;
        private static final float GAP = 2.3f;
        private static final int GAPS_AHEAD_HOURS = 1001;

        @Override
        public void fill(float[] out, int hour, int row, int firstColumn) {
            Arrays.fill(out, climate(weather.latitude(row)) - DRYNESS);
            weather.systems().addTo(out, 0.85f, hour, row, firstColumn);
            weather.cells().addTo(out, 0.52f, hour, row, firstColumn);
            float[] gaps = new float[out.length];
            weather.cells().addTo(gaps, 1, hour + GAPS_AHEAD_HOURS, row, firstColumn);
            int grain = weather.grain(hour, row);
            for (int i = 0; i < out.length; i++) {
                out[i] = gaps[i] > GAP ? Float.NaN : out[i] <= 0 ? 0 : rate(out[i], grain, firstColumn + i);
            }
        }

        private float rate(float excess, int grain, int column) {
            float jitter = 1 + 0.3f * Noise.white(grain, column % weather.grid().columns());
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

    /** 0 is clear, which a third of the cells are; 1 and 2 are doubtful, and 3 is cloudy. It does not follow the rain. */
    record Cloud(Weather weather) implements Field {
        @Override
        public void fill(float[] out, int hour, int row, int firstColumn) {
            Arrays.fill(out, 0);
            weather.systems().addTo(out, 0.6f, hour, row, firstColumn);
            weather.cells().addTo(out, 0.8f, hour, row, firstColumn);
            for (int i = 0; i < out.length; i++) {
                out[i] = (out[i] > -0.43f ? 1 : 0) + (out[i] > -0.15f ? 1 : 0) + (out[i] > 0.15f ? 1 : 0);
            }
        }
    }

    /** In K: dense, never missing, and with noise in its low bits. */
    record Temperature(Weather weather) implements Field {
        @Override
        public void fill(float[] out, int hour, int row, int firstColumn) {
            double latitude = weather.latitude(row);
            Arrays.fill(out, (float) (300 - latitude * latitude / 150));
            weather.systems().addTo(out, (float) (1.5 + Math.abs(latitude) / 15), hour, row, firstColumn);
            weather.cells().addTo(out, 0.6f, hour, row, firstColumn);
            int grain = weather.grain(hour, row);
            int columns = weather.grid().columns();
            for (int i = 0; i < out.length; i++) {
                out[i] += 0.05f * Noise.white(grain, (firstColumn + i) % columns);
            }
        }
    }
}

package org.trixel.model.cells;

/**
 * The values of one layer (one variable at one level: see {@code Schema}) for a run of cells. They are as the file
 * stores them, still packed, with NaN for missing. Files of float32 and of integers up to 16 bits give {@link Floats};
 * all others give {@link Doubles}.
 */
public sealed interface LayerValues {
    int length();

    Packing packing();

    double stored(int index);

    /** The value that jobs see, or NaN if it is missing. */
    default double value(int index) {
        return packing().unpack(stored(index));
    }

    record Floats(float[] stored, Packing packing) implements LayerValues {
        @Override
        public int length() {
            return stored.length;
        }

        @Override
        public double stored(int index) {
            return stored[index];
        }
    }

    record Doubles(double[] stored, Packing packing) implements LayerValues {
        @Override
        public int length() {
            return stored.length;
        }

        @Override
        public double stored(int index) {
            return stored[index];
        }
    }
}

package org.trixel.synthetic;

import org.trixel.mesh.Microdegrees;

/**
 * Animates a static {@link Texture} by cross-fading, at the price of two array reads a cell. Copies of the texture,
 * each rotated at random, fade in and out in turn while the wind carries them. Two are alive at any time, and their sum
 * always has a variance of 1.
 *
 * @param lifeHours how long each copy lasts; even
 */
record MovingTexture(Texture texture, int seed, int lifeHours) {
    /** Adds {@code weight} times the moving texture to {@code out}, which is one of the range's arrays. */
    void addTo(float[] out, float weight, int hour, int row, RowRange range) {
        int half = lifeHours / 2;
        for (int copy = Math.floorDiv(hour, half) - 1; copy * half < hour; copy++) {
            int age = hour - copy * half;
            float fade = (float) StrictMath.sin(Math.PI * age / lifeHours);
            int turn = Noise.hash(seed, copy);
            float[] source = texture.row(turn < 0 ? texture.grid().rows() - 1 - row : row);
            int drift = (int) (windDegreesAnHour(row) * (age - half) * source.length / 360);
            int start = Math.floorMod((long) turn + range.firstColumn() - drift, source.length);
            add(out, weight * fade, source, start, range.rotated());
        }
    }

    /** Trade winds in the tropics, and westerlies at middle latitudes. */
    private double windDegreesAnHour(int row) {
        double latitude = Math.toRadians(Microdegrees.toDegrees(texture.grid().latitude(row)));
        return 0.12 - 0.27 * StrictMath.cos(4 * latitude);
    }

    /** Copies first, since the compiler vectorises a loop only if its arrays have the same index. */
    private static void add(float[] out, float weight, float[] source, int start, float[] rotated) {
        int beforeSeam = Math.min(out.length, source.length - start);
        System.arraycopy(source, start, rotated, 0, beforeSeam);
        System.arraycopy(source, 0, rotated, beforeSeam, out.length - beforeSeam);
        for (int i = 0; i < out.length; i++) {
            out[i] += weight * rotated[i];
        }
    }
}

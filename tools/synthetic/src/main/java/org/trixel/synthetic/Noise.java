package org.trixel.synthetic;

/** Hash-based random numbers. Each depends on its arguments alone, so any cell can be generated without the others. */
final class Noise {
    private Noise() {}

    static int hash(int seed, int key) {
        int bits = (seed + key) * 0x9E3779B1 ^ seed;
        bits = (bits ^ bits >>> 16) * 0x85EBCA6B;
        bits = (bits ^ bits >>> 13) * 0xC2B2AE35;
        return bits ^ bits >>> 16;
    }

    /** In [-1, 1]. */
    static float white(int seed, int key) {
        return hash(seed, key) * 0x1p-31f;
    }

    /** Each octave has features half as large as the one before, and weaker. */
    static float fractal(int seed, int octaves, float x, float y, float z) {
        float sum = 0;
        float scale = 1;
        float weight = 1;
        for (int octave = 0; octave < octaves; octave++) {
            sum += weight * smooth(seed + octave, x * scale + octave * 0.37f, y * scale, z * scale - octave * 0.29f);
            scale *= 2.03f;
            weight *= 0.6f;
        }
        return sum;
    }

    /** White noise at whole coordinates, blended between them. */
    private static float smooth(int seed, float x, float y, float z) {
        int i = (int) Math.floor(x);
        int j = (int) Math.floor(y);
        int k = (int) Math.floor(z);
        float u = ease(x - i);
        float v = ease(y - j);
        return blend(plane(seed, i, j, k, u, v), plane(seed, i, j, k + 1, u, v), ease(z - k));
    }

    private static float plane(int seed, int i, int j, int k, float u, float v) {
        int corner = i + (j << 10) + (k << 20);
        return blend(
                blend(white(seed, corner), white(seed, corner + 1), u),
                blend(white(seed, corner + 1024), white(seed, corner + 1025), u),
                v);
    }

    private static float ease(float fraction) {
        return fraction * fraction * (3 - 2 * fraction);
    }

    private static float blend(float from, float to, float fraction) {
        return from + (to - from) * fraction;
    }
}

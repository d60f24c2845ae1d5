package org.trixel.model.dataset;

/**
 * Evenly spaced intervals of microdegrees.
 *
 * @param origin where interval number {@code first} starts
 */
public record EvenIntervals(int origin, int size, int first) {
    /** Of a value at or past the origin. */
    public int intervalOf(int value) {
        return first + (value - origin) / size;
    }
}

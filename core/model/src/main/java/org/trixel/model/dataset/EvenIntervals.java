package org.trixel.model.dataset;

/**
 * A run of evenly spaced intervals along an axis of microdegrees, such as a grid's rows. A scan of swath cells uses it
 * to find each cell's interval by a division instead of a search.
 *
 * @param origin where interval number {@code first} starts
 * @param size the length of each interval
 */
public record EvenIntervals(int origin, int size, int first) {
    /** Of a value at or past the origin. */
    public int intervalOf(int value) {
        return first + (value - origin) / size;
    }
}

package org.trixel.client;

/**
 * A job as its author wrote it.
 *
 * @param regions the content of the GeoJSON file that it groups by, or empty
 */
public record JobText(String text, String regions) {
    public JobText(String text) {
        this(text, "");
    }
}

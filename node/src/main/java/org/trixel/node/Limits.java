package org.trixel.node;

/** What one job may cost, so that none can be used to copy an archive across a link. */
public record Limits(long resultBytes, long crossSiteBytes) {
    public static final Limits DEFAULT = new Limits(16L << 30, 16L << 30);
}

package org.trixel.cluster.link;

/**
 * One direction between two sites. It names a link that is cut, so that nothing passes from the first site to the
 * second; the {@link LinkEmulator} also uses it as the key of each link.
 */
public record LinkCut(String from, String to) {}

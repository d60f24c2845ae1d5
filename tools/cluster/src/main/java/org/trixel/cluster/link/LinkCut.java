package org.trixel.cluster.link;

/** One direction between two sites, in which nothing passes. */
public record LinkCut(String from, String to) {}

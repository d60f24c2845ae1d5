package org.trixel.cluster.link;

/** The bytes that one site has sent to another since the emulator started: jobs, ingests and the catalog, with TLS. */
public record LinkTraffic(String from, String to, long bytes) {}

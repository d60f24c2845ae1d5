/**
 * A node's HTTP port: health, metrics, results as Zarr, and the console. Read {@link org.trixel.http.HttpPort} first, and
 * then {@link org.trixel.http.HttpRoutes}.
 */
package org.trixel.http;

/**
 * Computes the latitude and longitude of each cell of a projected grid from its CF grid mapping. Start at
 * {@code GridMapping}.
 */
package org.trixel.formats.read.projection;

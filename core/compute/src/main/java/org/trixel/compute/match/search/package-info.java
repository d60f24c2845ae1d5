/**
 * Spatial indexes, and nearest-neighbour and range searches on the sphere. Read {@code NearestSearch} and
 * {@code RadiusSearch} first: they handle every case, and {@code VicinitySearch} and {@code BruteForceSearch} are short
 * cuts to the same partners.
 */
package org.trixel.compute.match.search;

/**
 * Exact quantiles in bounded memory, by radix selection over several passes that exchange histograms. Read
 * {@code QuantileSelection} first.
 */
package org.trixel.compute.quantile;

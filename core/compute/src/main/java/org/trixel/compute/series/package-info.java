/**
 * The fast path for analyses on a rectilinear grid whose groups have few cells at each step: anomalies by cell,
 * regridding, and running values. Start at {@link org.trixel.compute.series.SeriesScanner}.
 */
package org.trixel.compute.series;

/**
 * Vectorised, exact totals of the dense steps of a grid patch, with groups looked up only at the end. Read
 * {@code RowBands} first, and then the two fast paths, {@code NarrowTotals} and {@code StripTotals}.
 */
package org.trixel.compute.dense;

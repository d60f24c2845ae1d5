/** Exact quantiles in bounded memory, by passes that exchange counts. */
package org.trixel.compute.quantile;

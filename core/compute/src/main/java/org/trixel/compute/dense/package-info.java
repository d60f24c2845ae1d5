/** Exact totals of the dense steps of a grid patch, a vector of cells at a time. Groups are looked up only at the end. */
package org.trixel.compute.dense;

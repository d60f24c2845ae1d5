/**
 * Generates weather-like grids and satellite swaths, the same on every machine, for the AOT training run, the demo and
 * the benchmarks. Read {@link org.trixel.synthetic.SyntheticArchive} first.
 */
package org.trixel.synthetic;

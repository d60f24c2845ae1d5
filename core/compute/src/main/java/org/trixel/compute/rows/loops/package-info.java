/**
 * The row engine's inner loops. Each class is a scalar fallback that defines its loops, and has a subclass of SIMD code.
 *
 * <p>All work on one line of a patch. {@code words} have an int for each of its 64 columns, with a bit for each slot.
 * {@code live} and {@code entries} have such a word for each of its four strips. An <i>entry</i> is one strip at one
 * slot, and a <i>register</i> holds 16 doubles for each of some entries, strip after strip and without gaps.
 */
package org.trixel.compute.rows.loops;

/** Sums of floating-point values that never round, and so are the same in any order. Read {@code ExactSums} first. */
package org.trixel.compute.exact;

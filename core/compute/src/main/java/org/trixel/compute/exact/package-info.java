/** Sums that never round, and so are the same in any order. */
package org.trixel.compute.exact;

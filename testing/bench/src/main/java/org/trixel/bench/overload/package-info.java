/** {@code trixel bench overload}: tiny jobs at fixed rates, up to and beyond what a federation can do. */
package org.trixel.bench.overload;

/**
 * The parts that all three scanners share: finding the groups of cells, and holding the groups' states. Read
 * {@code TileScanner} and {@code ScanState} first.
 */
package org.trixel.compute.scan;

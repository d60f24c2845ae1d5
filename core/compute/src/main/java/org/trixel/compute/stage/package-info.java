/** Presents the cells of a stage to the scanners as patches, and works out which of its pages a tile needs. */
package org.trixel.compute.stage;

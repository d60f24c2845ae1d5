/** Mosaics: timeless grids that come in many files, each with one rectangle of the cells. */
package org.trixel.cli.mosaic;

/** Cells on their way into an ingest, with their file format resolved. Start at {@link CellSource}. */
package org.trixel.model.cells;

/** Gives a dataset's cells to a client, as they are stored and from this site alone. Start at {@code ExportService}. */
package org.trixel.node.export;

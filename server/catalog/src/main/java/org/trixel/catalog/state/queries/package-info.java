/**
 * The read side of a replica: the implementation of {@code CatalogView}, through which jobs find their batches and
 * repair walks over all ingests. Reads run beside the thread that applies entries. Read {@link StateView} first.
 */
package org.trixel.catalog.state.queries;

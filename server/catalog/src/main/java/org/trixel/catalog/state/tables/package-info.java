/**
 * The catalog's schema in its key-value store: the tables, their keys and indexes, and the reads and row updates that
 * commands and queries share. Read {@link CatalogTable} first, which lists every table, then {@link StateTransition},
 * through which an entry changes them.
 */
package org.trixel.catalog.state.tables;

/**
 * What the rest of a node reads from the catalog: interfaces and values, with no trace of how they are stored. Read
 * {@link CatalogView} first, then {@link StoredBatch}.
 */
package org.trixel.catalog.view;

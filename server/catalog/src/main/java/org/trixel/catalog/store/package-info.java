/**
 * The embedded key-value store that holds a node's replica of the catalog, and the small files beside it. It knows
 * nothing of what the rows mean. Read {@link KeyValueStore} first; {@link RocksStore} implements it.
 */
package org.trixel.catalog.store;

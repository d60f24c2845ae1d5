/**
 * One node's replica of the catalog, and the typed interfaces through which the node reads and writes parts of it.
 * Nothing here knows of Raft: committed entries come in through {@link CatalogReplica#apply}, and commands go out
 * through a {@link CommandLog}. Read {@link CatalogReplica} first.
 *
 * <p>Each subpackage uses only those after it: {@code commands} (what each log entry does), {@code queries} (the reads
 * of jobs and repair), {@code tables} (the rows in the store), and {@code limits} (what one entry may cost).
 */
package org.trixel.catalog.state;

/**
 * Opens what earlier releases stored. {@link org.trixel.catalog.migration.FolderMigration} converts a node's folder from
 * catalog format 2 or 5 to 6, before the node starts. {@link org.trixel.catalog.migration.EarlierLog} has the few rules by
 * which the converted nodes then agree on one state. Pieces have the same format in all of those releases. From 6 on, the
 * format is raised by an entry of the log instead. The reasons are in {@code journal/decisions/migrations.md}.
 */
package org.trixel.catalog.migration;

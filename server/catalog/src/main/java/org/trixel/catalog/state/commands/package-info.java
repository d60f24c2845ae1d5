/**
 * The catalog's deterministic state machine: what each command in the log does to the state. Read
 * {@link CatalogStateMachine} first, which dispatches to the other classes; then {@link CommitCommands} for an ingest,
 * and {@link JobCommands} for a job.
 *
 * <p>Every node runs this code on every entry, and must come to the same result. A command may also enter the log
 * twice, or long after its client gave up, so each must be idempotent and must not undo a later one.
 */
package org.trixel.catalog.state.commands;

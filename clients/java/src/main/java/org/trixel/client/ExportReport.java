package org.trixel.client;

import org.trixel.model.result.SnapshotName;

/**
 * What an export has written.
 *
 * @param cells each counted once at each step, whatever its levels
 */
public record ExportReport(SnapshotName snapshot, long cells) {}

package org.trixel.catalog.state.tables;

import org.trixel.model.dataset.DatasetId;
import org.trixel.model.time.TimeRange;

/**
 * All that a version changes for readers: every batch that it adds, or hides a unit of, is of this dataset and within these times.
 * It is never stored.
 */
public record CellChange(DatasetId dataset, TimeRange times) {}

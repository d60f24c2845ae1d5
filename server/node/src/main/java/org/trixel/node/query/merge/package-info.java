/**
 * The merger of a job: it has one chunk's tiles scanned, and merges their partial aggregates into blocks of final
 * values. Start with {@link org.trixel.node.query.merge.MergeService}.
 */
package org.trixel.node.query.merge;

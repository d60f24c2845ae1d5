/**
 * The scans of a job: a holder reads its tiles and their partners, and reduces them to partial aggregates for a merger.
 * Start with {@link org.trixel.node.query.scan.ScanService}.
 */
package org.trixel.node.query.scan;

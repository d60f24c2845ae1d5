/**
 * Keeps the chunks of stages on the disks of the nodes that merged them, and serves their pages to the scans that read
 * them. Nothing here is durable: a chunk that is lost is computed again at the job's snapshot.
 */
package org.trixel.node.query.stage;

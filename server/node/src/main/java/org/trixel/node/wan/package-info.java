/**
 * Pacing and priorities on the wide-area links between sites, so that ingests and repair do not delay the catalog or
 * jobs. Start with {@link org.trixel.node.wan.WanScheduler}.
 */
package org.trixel.node.wan;

/**
 * How a node reaches cells and dataset definitions, shared by jobs, ingests and maintenance. Start with
 * {@link org.trixel.node.data.LocalPieces}, the pieces on this node's disk. {@link org.trixel.node.data.HaloExchange}
 * fetches halo cells from other nodes, and {@link org.trixel.node.data.DatasetLookup} finds datasets in the catalog.
 */
package org.trixel.node.data;

/**
 * A node's log-structured store of pieces: append-only segment files, with a RocksDB index that can be rebuilt from
 * them. It treats a piece as opaque bytes, and knows nothing of replication. Read {@link PieceStore} first, and then
 * {@link DiskPieceStore}.
 */
package org.trixel.disk;

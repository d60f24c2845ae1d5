/**
 * Plain cells on the wire, for the streaming ingest call. A client turns a source into slabs with a {@code SlabEncoder};
 * a node turns them back into a source with a {@code SlabSource}, which trusts nothing in them.
 */
package org.trixel.ingest.slab;

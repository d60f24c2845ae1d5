/**
 * The wire format of a streamed ingest, in which plain cells travel in messages called slabs. A client turns a source
 * into slabs with a {@link org.trixel.ingest.slab.SlabEncoder}: read that first. A node turns them back into a source
 * with a {@link org.trixel.ingest.slab.SlabSource}, which trusts nothing in them.
 */
package org.trixel.ingest.slab;

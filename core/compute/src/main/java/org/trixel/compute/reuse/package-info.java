/**
 * Materialised partial aggregates: jobs leave <i>summaries</i> of the tiles that they scan, and later jobs merge those
 * in place of the cells. A summary's key is a hash of all that it depends on, so none is ever stale. Start at
 * {@link org.trixel.compute.reuse.ChunkReuse}, and see docs/guide/reuse.md.
 */
package org.trixel.compute.reuse;

/** Keeps the summaries that jobs leave at this node, and names the stored cells that they stand for. See docs/guide/reuse.md. */
package org.trixel.node.query.reuse;

/**
 * A Trixel node: the server process, of which a federation has several at each site. Start with
 * {@link org.trixel.node.Node}, which assembles one, and {@link org.trixel.node.NodeServices}, which builds its parts.
 *
 * <p>The parts that do the work are {@code query} (jobs), {@code ingest}, {@code maintenance} and {@code admin}. They
 * share {@code data} (the stored pieces), {@code rpc} and {@code wan} (the network), and {@code scheduler} (cores and
 * memory).
 */
package org.trixel.node;

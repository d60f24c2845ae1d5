/**
 * How a node answers calls and makes them. Incoming calls are dispatched by
 * {@link org.trixel.node.rpc.RpcRoutes}. Outgoing calls go through {@link org.trixel.node.rpc.PeerNetwork}.
 * {@link org.trixel.node.rpc.ScatterGather} asks many replicas with failover, and uses each answer exactly once.
 */
package org.trixel.node.rpc;

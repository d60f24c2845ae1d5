/**
 * Blocking gRPC calls with failure detection, and the timeouts and concurrency helpers that clients and nodes share.
 * Start at {@link NodeConnection}.
 */
package org.trixel.protocol.rpc;

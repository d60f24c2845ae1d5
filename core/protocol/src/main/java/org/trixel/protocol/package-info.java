/**
 * Conversions between the model and the protobuf messages that clients, nodes and the catalog exchange. Start at
 * {@code client.proto}, which lists what a client may ask, then {@link ModelWire}.
 */
package org.trixel.protocol;

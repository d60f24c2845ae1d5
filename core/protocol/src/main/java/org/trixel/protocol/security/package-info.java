/**
 * Authentication: mutual TLS between nodes under the federation's own certificate authority, and bearer tokens for
 * clients. Start at {@link TlsContexts}.
 */
package org.trixel.protocol.security;

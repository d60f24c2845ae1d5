package org.trixel.protocol.security;

import java.nio.file.Path;

/**
 * A node's identity, as PEM files, and the secret that it shares with its peers. Nodes accept as peers only those whose certificate the same authority signed.
 *
 * @param certificate the node's certificate, followed by the authority's
 * @param key the node's private key, in PKCS #8
 * @param sealKey the federation's {@link SealKey}
 */
public record NodeCredentials(Path authority, Path certificate, Path key, Path sealKey) {}

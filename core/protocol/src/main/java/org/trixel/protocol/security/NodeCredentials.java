package org.trixel.protocol.security;

import java.nio.file.Path;

/**
 * The files with which a node proves its identity in mutual TLS, in PEM format. A node accepts as peers only nodes whose certificates the same authority signed.
 *
 * @param authority the certificate of the federation's {@link CertificateAuthority}
 * @param certificate the node's certificate, followed by the authority's
 * @param key the node's private key, in PKCS #8
 */
public record NodeCredentials(Path authority, Path certificate, Path key) {}

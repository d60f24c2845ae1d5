package org.trixel.protocol.security;

/**
 * The {@link AccessToken#sha256} hashes of the {@link ClientTokens}, against which a node checks its callers. Nodes
 * keep only these, so that their configuration files give no access.
 */
public record TokenHashes(String token, String loaderToken) {
    public static TokenHashes of(AccessToken token, AccessToken loaderToken) {
        return new TokenHashes(token.sha256(), loaderToken.sha256());
    }
}

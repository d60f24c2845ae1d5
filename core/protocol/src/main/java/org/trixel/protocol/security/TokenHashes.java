package org.trixel.protocol.security;

/** All that a node knows of the {@link ClientTokens}: the {@link AccessToken#sha256} of each. */
public record TokenHashes(String token, String loaderToken) {
    public static TokenHashes of(AccessToken token, AccessToken loaderToken) {
        return new TokenHashes(token.sha256(), loaderToken.sha256());
    }
}

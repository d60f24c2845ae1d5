package org.trixel.protocol.security;

/** All that a node knows of the {@link ClientTokens}: the {@link Token#sha256} of each. */
public record TokenHashes(String token, String loaderToken) {
    public static TokenHashes of(Token token, Token loaderToken) {
        return new TokenHashes(token.sha256(), loaderToken.sha256());
    }
}

package org.trixel.protocol.security;

/**
 * The {@link AccessToken#sha256} hashes of the {@link ClientTokens}, against which a node checks its callers. Nodes
 * keep only these, so that their configuration files give no access.
 *
 * @param operatorToken empty in a configuration from before there was one. Then nobody is an operator.
 */
public record TokenHashes(String token, String operatorToken) {
    public static TokenHashes of(AccessToken token, AccessToken operatorToken) {
        return new TokenHashes(token.sha256(), operatorToken.sha256());
    }
}

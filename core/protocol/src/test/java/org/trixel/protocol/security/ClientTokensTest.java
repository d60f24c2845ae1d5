package org.trixel.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ClientTokensTest {
    private static final AccessToken TOKEN = AccessToken.random("a".repeat(64));

    @Test
    void anOperatorsTokenGoesOnlyWithATokenOfItsOwnFederation() {
        AccessToken own = AccessToken.random(TOKEN.authority());

        assertThat(beside(own).operatorToken()).contains(own);
        assertThat(beside(AccessToken.random("b".repeat(64))).operatorToken()).isEmpty();
    }

    private static ClientTokens beside(AccessToken operatorToken) {
        return ClientTokens.fromEnvironment(Map.of(
                ClientTokens.TOKEN_VARIABLE, TOKEN.text(), ClientTokens.OPERATOR_VARIABLE, operatorToken.text()));
    }
}

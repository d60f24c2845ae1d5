package org.trixel.protocol.security;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The bearer tokens that a client sends with each call.
 *
 * @param token every client has it
 * @param operatorToken an operator has this one too, which lets it do what cannot be undone, and change settings. One of
 *     another federation is left out, since the nodes that are called are those of {@code token}.
 */
public record ClientTokens(AccessToken token, Optional<AccessToken> operatorToken) {
    public static final String TOKEN_VARIABLE = "TRIXEL_TOKEN";
    public static final String OPERATOR_VARIABLE = "TRIXEL_OPERATOR_TOKEN";

    public ClientTokens {
        operatorToken = operatorToken.filter(operator -> operator.authority().equals(token.authority()));
    }

    /** Without an operator's token. */
    public static ClientTokens of(AccessToken token) {
        return new ClientTokens(token, Optional.empty());
    }

    /** An empty variable counts as unset. */
    public static ClientTokens fromEnvironment(Map<String, String> environment) {
        return new ClientTokens(
                AccessToken.parse(environment.getOrDefault(TOKEN_VARIABLE, "")),
                furtherToken(environment, OPERATOR_VARIABLE));
    }

    private static Optional<AccessToken> furtherToken(Map<String, String> environment, String variable) {
        try {
            return Optional.ofNullable(environment.get(variable))
                    .filter(text -> !text.isBlank())
                    .map(AccessToken::parse);
        } catch (TrixelException _) {
            throw new TrixelException(
                    ErrorCode.BAD_TOKEN,
                    "%s does not hold a Trixel token. Unset it, or ask your federation's operator for the right one.",
                    variable);
        }
    }

    /** What {@link #fromEnvironment} reads. */
    public Map<String, String> environment() {
        Map<String, String> variables = new LinkedHashMap<>();
        variables.put(TOKEN_VARIABLE, token.text());
        operatorToken.ifPresent(operator -> variables.put(OPERATOR_VARIABLE, operator.text()));
        return variables;
    }
}

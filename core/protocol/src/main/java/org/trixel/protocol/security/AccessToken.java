package org.trixel.protocol.security;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * A client's bearer token, written {@code <authority>.<secret>}. It authenticates both sides: nodes check its hash, and
 * the client pins the certificate authority that it names ({@link PinnedTrust}), and so needs no certificate file.
 *
 * <p>A named user's secret begins with the index of the log entry that added the user. So a node that does not know a token
 * can tell, without asking anyone, whether the token is false or the node is behind.
 *
 * @param authority the SHA-256 of the certificate that signed the nodes' certificates
 */
public record AccessToken(String authority, String secret) {
    private static final Pattern FORM = Pattern.compile("([0-9a-f]{64})\\.([0-9a-f]{64})");

    private static final int INDEX_DIGITS = 16;

    public static Optional<AccessToken> tryParse(String text) {
        Matcher parts = FORM.matcher(text);
        return parts.matches() ? Optional.of(new AccessToken(parts.group(1), parts.group(2))) : Optional.empty();
    }

    public static AccessToken parse(String text) {
        return tryParse(text.strip())
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_TOKEN,
                        "TRIXEL_TOKEN does not hold a Trixel token. Set it to the one that your federation's operator gave"
                                + " you; for a local cluster, run: eval \"$(./trixel cluster env --dir DIR)\""));
    }

    static AccessToken random(String authority) {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return new AccessToken(authority, HexFormat.of().formatHex(secret));
    }

    /** A token for a new user of the same federation. The catalog keeps its hash, and the user gets it {@link #withIndex}. */
    public AccessToken drawForUser() {
        return random(authority).withIndex(0);
    }

    public AccessToken withIndex(long index) {
        return new AccessToken(authority, HexFormat.of().toHexDigits(index) + secret.substring(INDEX_DIGITS));
    }

    /** The log index at which a named user's token claims to have been added. */
    public long index() {
        return HexFormat.fromHexDigitsToLong(secret, 0, INDEX_DIGITS);
    }

    /** Whether a client's text is the token with this {@link #sha256}. Takes the same time either way. */
    public static boolean matches(String text, String sha256) {
        return MessageDigest.isEqual(
                sha256(text).getBytes(StandardCharsets.UTF_8), sha256.getBytes(StandardCharsets.UTF_8));
    }

    public String text() {
        return authority + "." + secret;
    }

    /** What nodes keep, so that their configuration gives no access. */
    public String sha256() {
        return sha256(text());
    }

    private static String sha256(String text) {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
    }

    /** Leaves out the secret, so that it cannot reach a log. */
    @Override
    public String toString() {
        return "a token of federation " + authority;
    }
}

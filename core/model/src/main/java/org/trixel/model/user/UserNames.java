package org.trixel.model.user;

import com.google.common.base.Ascii;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The names of users, and of the <i>shares</i> by which nodes divide their cores and memory. A named user's share has that
 * name. Those who use the federation's own token are one user, and each has a part of its share, such as {@code shared/ada}.
 */
public final class UserNames {
    /** The user of the federation's own token. */
    public static final String SHARED = "shared";

    /** In the audit, whoever has the key of the certificate authority, and so admits a node without a token. */
    public static final String AUTHORITY = "(authority)";

    private static final int MAX_LENGTH = 128;
    private static final Pattern FORM = Pattern.compile("\\w[\\w.@+-]*");
    private static final String PART_OF_SHARED = SHARED + "/";

    private UserNames() {}

    public static void check(String name) {
        if (name.length() > MAX_LENGTH || !FORM.matcher(name).matches()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' cannot name a user. Use up to %d ASCII letters, digits and _ . @ + -, and begin with a letter or digit.",
                    Ascii.truncate(name, MAX_LENGTH, "..."),
                    MAX_LENGTH);
        }
    }

    /** @param claimed what the client calls itself, which counts only within the share of {@code shared} */
    public static String shareOf(String user, String claimed) {
        if (!user.equals(SHARED)) {
            return user;
        }
        if (claimed.length() > MAX_LENGTH) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A user's name may have %d characters. Shorten TRIXEL_USER.", MAX_LENGTH);
        }
        return PART_OF_SHARED + claimed;
    }

    /** The user who has a share, or whose share it is a part of. */
    public static String userOf(String share) {
        return share.startsWith(PART_OF_SHARED) ? SHARED : share;
    }
}

package org.trixel.formats.read.cf;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/** Bounds the text of a file that is kept in the catalog, to be compared with that of later files. */
final class LongText {
    private static final int MAX_LENGTH = 200;

    private LongText() {}

    /** The checksum tells apart long texts that begin alike. */
    static String abbreviated(String text) {
        return text.length() <= MAX_LENGTH
                ? text
                : Ascii.truncate(text, MAX_LENGTH, "... #") + Hashing.crc32c().hashString(text, StandardCharsets.UTF_8);
    }
}

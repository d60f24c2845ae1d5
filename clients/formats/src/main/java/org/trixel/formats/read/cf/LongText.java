package org.trixel.formats.read.cf;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * Abbreviates text from a file, such as a list of labels, that a dataset's schema keeps in the catalog to compare with
 * later files. This bounds the size of the schema.
 */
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

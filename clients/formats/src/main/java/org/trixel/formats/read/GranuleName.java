package org.trixel.formats.read;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;

/** A file's base name as text, such that names of other bytes stay apart. */
final class GranuleName {
    private static final char NO_LETTER = '\uFFFD';

    private GranuleName() {}

    /** The JVM gives one sign for any byte that is no text. Here that sign is followed by the byte, in hexadecimal. */
    static String of(Path file) {
        Path path = file.toAbsolutePath().normalize();
        String name = String.valueOf(path.getFileName());
        if (name.indexOf(NO_LETTER) < 0) {
            return name;
        }
        // Only a path's URI shows its bytes.
        String escaped = Splitter.on('/')
                .omitEmptyStrings()
                .splitToList(path.toUri().getRawPath())
                .getLast();
        ByteBuffer bytes = StandardCharsets.ISO_8859_1.encode(
                URLDecoder.decode(escaped.replace("+", "%2B"), StandardCharsets.ISO_8859_1));
        CharBuffer text = CharBuffer.allocate(3 * bytes.remaining());
        CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
        while (decoder.decode(bytes, text, /* endOfInput= */ true).isError()) {
            text.put(NO_LETTER).put(HexFormat.of().withUpperCase().toHexDigits(bytes.get()));
        }
        return text.flip().toString();
    }
}

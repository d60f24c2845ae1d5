package org.trixel.formats.read.netcdf3;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Checks, before netCDF-Java parses a NetCDF-3 header, that every name and attribute in it lies within the file. The
 * library allocates whatever a length says before it reads, so one wrong byte could otherwise cost gigabytes.
 */
final class HeaderBounds {
    /** By NetCDF's type number. */
    private static final int[] TYPE_BYTES = {0, 1, 1, 2, 4, 4, 8};

    private final DataInputStream input;

    private HeaderBounds(DataInputStream input) {
        this.input = input;
    }

    private interface Element {
        void skip() throws IOException;
    }

    static void check(Path path) throws IOException {
        try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
            new HeaderBounds(input).skipHeader();
        }
    }

    private void skipHeader() throws IOException {
        int offsetBytes = (input.readInt() & 0xff) == 2 ? Long.BYTES : Integer.BYTES;
        if (input.readInt() < 0) {
            throw new UnreadableFile(
                    "it does not say how many records it has, so may be unfinished. Copy it with `nccopy`");
        }
        skipList(input::readInt);
        skipList(this::skipAttribute);
        skipList(() -> {
            skipCounted(Integer.BYTES);
            skipList(this::skipAttribute);
            input.skipNBytes(2L * Integer.BYTES + offsetBytes);
        });
    }

    /** A tag, a count, and that many named elements. */
    private void skipList(Element element) throws IOException {
        boolean isAbsent = input.readInt() == 0;
        int count = input.readInt();
        if (count < 0 || (isAbsent && count > 0)) {
            throw UnreadableFile.damaged("a list in its header has length " + count);
        }
        for (int index = 0; index < count; index++) {
            skipCounted(1);
            element.skip();
        }
    }

    private void skipAttribute() throws IOException {
        int type = input.readInt();
        if (type < 1 || type >= TYPE_BYTES.length) {
            throw UnreadableFile.damaged("an attribute has type " + type);
        }
        skipCounted(TYPE_BYTES[type]);
    }

    private void skipCounted(int bytesEach) throws IOException {
        long bytes = Integer.toUnsignedLong(input.readInt()) * bytesEach;
        input.skipNBytes(Math.ceilDiv(bytes, 4) * 4);
    }
}

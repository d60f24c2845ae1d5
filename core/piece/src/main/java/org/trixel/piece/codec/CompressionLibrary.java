package org.trixel.piece.codec;

import com.github.luben.zstd.util.Native;

/**
 * Zstandard's native library. It is unpacked into the temporary folder at its first use, and if that fails it never loads.
 * So a process that lives long loads it as it starts.
 */
public final class CompressionLibrary {
    private CompressionLibrary() {}

    public static void load() {
        Native.load();
    }
}

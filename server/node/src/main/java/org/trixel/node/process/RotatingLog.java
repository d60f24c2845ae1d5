package org.trixel.node.process;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A log file of bounded size, with one older generation beside it, as {@code NAME.1}. It rotates by copying and
 * truncating, as logrotate's {@code copytruncate} does, since the JVM may append its own last words to the same file.
 * Streams are used rather than channels, which an interrupted thread would close. Thread-safe.
 */
final class RotatingLog extends OutputStream {
    private final Path file;
    private final long maxBytes;
    private final OutputStream out;
    private long bytes;

    RotatingLog(Path file, long maxBytes) throws IOException {
        this.file = file;
        this.maxBytes = maxBytes;
        out = new FileOutputStream(file.toFile(), /* append= */ true);
        bytes = Files.size(file);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] text, int offset, int length) throws IOException {
        if (bytes + length > maxBytes) {
            rotate();
        }
        out.write(text, offset, length);
        bytes += length;
    }

    private void rotate() throws IOException {
        try {
            Files.copy(file, Path.of(file + ".1"), StandardCopyOption.REPLACE_EXISTING);
        } finally {
            // On a full disk the old lines are lost, which makes room for new ones.
            new FileOutputStream(file.toFile()).close();
            bytes = 0;
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}

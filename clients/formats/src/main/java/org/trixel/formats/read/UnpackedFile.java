package org.trixel.formats.read;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * A temporary, plain copy of a file that is compressed as a whole, since every reader jumps about in its file. The parts
 * of an ingest that have one file open at once share its copy. Thread-safe.
 */
final class UnpackedFile {
    private static final Map<FileEdition, UnpackedFile> IN_USE = new HashMap<>();
    private static final int BUFFER_BYTES = 1 << 16;

    private final FileEdition source;
    private @Nullable Path copy;

    /** Guarded by the map. */
    private int users;

    private UnpackedFile(FileEdition source) {
        this.source = source;
    }

    /** The caller must {@link #release} it once. */
    static UnpackedFile acquire(Path compressed) {
        synchronized (IN_USE) {
            UnpackedFile file = IN_USE.computeIfAbsent(FileEdition.of(compressed), UnpackedFile::new);
            file.users++;
            return file;
        }
    }

    synchronized Path path(boolean isZip) throws IOException {
        if (copy == null) {
            // The JVM itself passes over TMPDIR.
            Path folder = Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
            Path target = Files.createTempFile(folder, "trixel-", ".unpacked");
            target.toFile().deleteOnExit();
            try (var packed = new BufferedInputStream(Files.newInputStream(source.path()), BUFFER_BYTES);
                    OutputStream plain = Files.newOutputStream(target)) {
                unpack(packed, isZip, plain);
                copy = target;
            } catch (IOException e) {
                throw Files.getFileStore(folder).getUsableSpace() < BUFFER_BYTES
                        ? new UnreadableFile("%s has no room to unpack it. Point TMPDIR at a folder that has", folder)
                        : UnreadableFile.damaged("it does not unpack: " + e);
            } finally {
                if (copy == null) {
                    Files.delete(target);
                }
            }
        }
        return copy;
    }

    void release() throws IOException {
        synchronized (IN_USE) {
            if (--users == 0) {
                IN_USE.remove(source);
                if (copy != null) {
                    Files.deleteIfExists(copy);
                }
            }
        }
    }

    private static void unpack(InputStream packed, boolean isZip, OutputStream plain) throws IOException {
        if (!isZip) {
            try (var stream = new CompressorStreamFactory(true).createCompressorInputStream(packed)) {
                stream.transferTo(plain);
            }
            return;
        }
        try (var zip = new ZipInputStream(packed, StandardCharsets.ISO_8859_1)) {
            int files = 0;
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory() && !entry.getName().startsWith("__MACOSX/")) {
                    if (++files > 1) {
                        throw new UnreadableFile("it is an archive of several files. Unpack it first");
                    }
                    zip.transferTo(plain);
                }
            }
        }
    }
}

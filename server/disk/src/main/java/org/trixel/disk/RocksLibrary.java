package org.trixel.disk;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. Left alone, RocksDB unpacks a copy at each start that only a clean exit deletes. */
final class RocksLibrary {
    private static boolean isLoaded;

    private RocksLibrary() {}

    static synchronized void load() throws IOException {
        if (isLoaded) {
            return;
        }
        Path folder = Files.createTempDirectory("trixel-rocksdb");
        try {
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            RocksDB.loadLibrary();
            isLoaded = true;
        } finally {
            // The process keeps a loaded library mapped after its file is gone.
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}

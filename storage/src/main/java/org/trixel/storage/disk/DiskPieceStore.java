package org.trixel.storage.disk;

import java.nio.file.Path;

/** Pieces in a folder. */
public abstract class DiskPieceStore implements PieceStore {
    public static DiskPieceStore open(Path folder) {
        throw new UnsupportedOperationException();
    }
}

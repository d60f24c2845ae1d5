package org.trixel.piece.cut;

import java.io.IOException;
import java.nio.channels.FileChannel;

/** Room on a disk for what a {@link PieceCutter} holds until it is whole. Nothing in it outlives the cutter. */
public interface ScratchSpace {
    ScratchSpace NONE = new ScratchSpace() {
        @Override
        public long maxFileBytes() {
            return 0;
        }

        @Override
        public FileChannel newFile() throws IOException {
            throw new IOException("There is no scratch space");
        }
    };

    /** What one more file may take now. It is 0 if the disk is full. */
    long maxFileBytes();

    /** An empty file, which is gone once it is closed. */
    FileChannel newFile() throws IOException;
}

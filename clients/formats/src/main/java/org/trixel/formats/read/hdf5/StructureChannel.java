package org.trixel.formats.read.hdf5;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * The channel through which jHDF reads a file's headers and indices. It limits the total bytes read, since a corrupt
 * file can lead the library in circles, and it applies the patches of {@link LayoutVersionPatcher}.
 */
final class StructureChannel implements SeekableByteChannel {
    private static final int MIN_COST_BYTES = 1024;

    private final FileBytes file;
    private final LayoutVersionPatcher layouts;
    private long allowanceBytes;
    private long position;

    StructureChannel(FileBytes file) {
        this.file = file;
        layouts = new LayoutVersionPatcher(file);
        allowanceBytes = (64L << 20) + 512 * file.size();
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        // The library asks for more than it needs of some blocks, which may be the last in the file. Truncation has
        // been ruled out by then, so the excess is given as zeros.
        int wanted = into.remaining();
        file.require(position, Math.min(wanted, 1));
        allowanceBytes -= Math.max(MIN_COST_BYTES, wanted);
        if (allowanceBytes < 0 || wanted > file.size()) {
            throw UnreadableFile.damaged("its structure has no end");
        }
        byte[] bytes = new byte[wanted];
        file.read(position, bytes, (int) Math.min(wanted, file.size() - position));
        layouts.rewrite(position, bytes);
        into.put(bytes);
        position += wanted;
        return wanted;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public SeekableByteChannel position(long newPosition) {
        position = newPosition;
        return this;
    }

    @Override
    public long size() {
        return file.size();
    }

    @Override
    public int write(ByteBuffer from) {
        throw new NonWritableChannelException();
    }

    @Override
    public SeekableByteChannel truncate(long size) {
        throw new NonWritableChannelException();
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void close() {}
}

package org.trixel.piece.cut;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The limits of a node that has a disk. It remembers every file that it has given out. */
public record TemporaryScratch(long bandBytes, long maxFileBytes, List<FileChannel> files)
        implements CutterLimits, ScratchSpace {

    public TemporaryScratch(long bandBytes, long maxFileBytes) {
        this(bandBytes, maxFileBytes, new ArrayList<>());
    }

    @Override
    public ScratchSpace scratch() {
        return this;
    }

    @Override
    public FileChannel newFile() throws IOException {
        files.add(FileChannel.open(Files.createTempFile("spool", ""), READ, WRITE, DELETE_ON_CLOSE));
        return files.getLast();
    }

    @Override
    public <T> T compute(Supplier<T> work) {
        return work.get();
    }
}

package org.trixel.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** A file or folder that is open for reading, for the system calls that the JDK lacks. For one thread. */
final class NativeFile implements AutoCloseable {
    private static final Charset PATHS = Charset.forName(System.getProperty("sun.jnu.encoding"));
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    private static final int READ_ONLY = 0;
    private static final int LOCK_EXCLUSIVE_AT_ONCE = 2 | 4;
    private static final int WOULD_BLOCK = IS_LINUX ? 11 : 35;
    private static final int DONT_NEED = 4;

    private final int descriptor;

    private record Outcome(int value, int errno) {}

    private NativeFile(int descriptor) {
        this.descriptor = descriptor;
    }

    /**
     * Locks a folder with {@code flock} until it is closed, or is empty if somebody else has. Unlike the JDK's locks, that
     * needs no write, so it works on a full or read-only disk, and it also holds within this process.
     */
    static Optional<NativeFile> lock(Path folder) throws IOException {
        NativeFile file = open(folder);
        Outcome locked = call("flock", file.descriptor, LOCK_EXCLUSIVE_AT_ONCE);
        if (locked.value() == 0) {
            return Optional.of(file);
        }
        file.close();
        if (locked.errno() != WOULD_BLOCK) {
            throw failure("lock", folder, locked.errno());
        }
        return Optional.empty();
    }

    /** Evicts a file's clean pages that are not mapped from Linux's page cache, so that the next read asks the disk. */
    static void evict(Path path) throws IOException {
        if (IS_LINUX) {
            try (NativeFile file = open(path)) {
                int error = call("posix_fadvise", file.descriptor, 0L, 0L, DONT_NEED)
                        .value();
                if (error != 0) {
                    throw failure("evict", path, error);
                }
            }
        }
    }

    /** The bytes of a mapped file that are in the page cache. Unlike a read, this brings none in. */
    static RangeSet<Long> cachedRuns(MemorySegment mapped) throws IOException {
        RangeSet<Long> runs = TreeRangeSet.create();
        long pageBytes = call("getpagesize").value();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment pages = arena.allocate(Math.ceilDiv(mapped.byteSize(), pageBytes));
            Outcome asked = call("mincore", mapped, mapped.byteSize(), pages);
            if (asked.value() != 0) {
                throw new IOException("cannot tell which pages are cached (errno %d)".formatted(asked.errno()));
            }
            for (long page = 0; page < pages.byteSize(); page++) {
                if ((pages.get(JAVA_BYTE, page) & 1) != 0) {
                    runs.add(Range.closedOpen(page * pageBytes, (page + 1) * pageBytes));
                }
            }
        }
        return runs;
    }

    private static NativeFile open(Path path) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            byte[] name = (path + "\0").getBytes(PATHS);
            Outcome opened = call("open", arena.allocate(name.length).copyFrom(MemorySegment.ofArray(name)), READ_ONLY);
            if (opened.value() < 0) {
                throw failure("open", path, opened.errno());
            }
            return new NativeFile(opened.value());
        }
    }

    @Override
    public void close() {
        var _ = call("close", descriptor);
    }

    @SuppressWarnings("restricted")
    private static Outcome call(String function, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] layouts = Stream.of(arguments)
                .map(argument -> switch (argument) {
                    case Integer _ -> JAVA_INT;
                    case Long _ -> JAVA_LONG;
                    default -> ADDRESS;
                })
                .toArray(MemoryLayout[]::new);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            int value = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(function),
                            FunctionDescriptor.of(JAVA_INT, layouts),
                            Linker.Option.captureCallState("errno"))
                    .bindTo(state)
                    .invokeWithArguments(arguments);
            long errno = Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
            return new Outcome(value, state.get(JAVA_INT, errno));
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static IOException failure(String verb, Path path, int errno) {
        return new IOException("cannot %s %s (errno %d)".formatted(verb, path, errno));
    }
}

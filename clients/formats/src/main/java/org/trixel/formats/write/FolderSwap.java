package org.trixel.formats.write;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Optional;

/** Exchanges two folders in one step, by Linux's {@code renameat2}. Java has no call for that. */
final class FolderSwap {
    private static final int AT_FDCWD = -100;
    private static final int RENAME_EXCHANGE = 2;

    private FolderSwap() {}

    /** Returns false, with nothing changed, if the system or the file system cannot. */
    @SuppressWarnings("restricted")
    static boolean tryToSwap(Path one, Path other) {
        Linker linker = Linker.nativeLinker();
        Optional<MemorySegment> rename = linker.defaultLookup().find("renameat2");
        if (rename.isEmpty()) {
            return false;
        }
        Charset names = Charset.forName(System.getProperty("native.encoding"));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment from = arena.allocateFrom(JAVA_BYTE, (one + "\0").getBytes(names));
            MemorySegment to = arena.allocateFrom(JAVA_BYTE, (other + "\0").getBytes(names));
            int status = (int) linker.downcallHandle(
                            rename.get(),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT))
                    .invokeExact(AT_FDCWD, from, AT_FDCWD, to, RENAME_EXCHANGE);
            return status == 0;
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException("A native call throws nothing", e);
        }
    }
}

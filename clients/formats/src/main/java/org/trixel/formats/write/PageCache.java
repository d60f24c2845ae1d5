package org.trixel.formats.write;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.Range;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Set;

/** Advice to the kernel, by {@code posix_fadvise}. Java has no call for that, and macOS has none at all. */
final class PageCache {
    private static final int READ_ONLY = 0;
    private static final int DONT_NEED = 4;

    private static final MethodHandle OPEN =
            find("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = find("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle ADVISE =
            find("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private PageCache() {}

    /** A function that the system lacks does nothing. */
    @SuppressWarnings("restricted")
    private static MethodHandle find(String name, FunctionDescriptor type, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find(name)
                .map(address -> linker.downcallHandle(address, type, options))
                .orElseGet(() -> MethodHandles.empty(type.toMethodType()));
    }

    /** Frees the pages that lie wholly within these bytes and are on the disk. It never loses a byte. */
    static void drop(Path file, Set<Range<Long>> ranges) {
        byte[] name = (file + "\0").getBytes(Charset.forName(System.getProperty("native.encoding")));
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(JAVA_BYTE, name), READ_ONLY);
            for (Range<Long> range : ranges) {
                long start = range.lowerEndpoint();
                int _ = (int) ADVISE.invokeExact(descriptor, start, range.upperEndpoint() - start, DONT_NEED);
            }
            int _ = (int) CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("A native call throws nothing", e);
        }
    }
}

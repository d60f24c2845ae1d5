package org.trixel.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Asks the kernel, by {@code madvise(MADV_WILLNEED)}, to read just the pages that a scan is about to use. Left to
 * guess, the kernel reads up to megabytes beyond them. Those bytes are other tiles' pieces, and if the data exceeds
 * memory they are evicted unused.
 */
final class ReadAheadAdvice {
    private static final int WILL_NEED = 3;
    /** A multiple of the usual sizes of a page. */
    private static final long ALIGNMENT = 16 << 10;

    private static final @Nullable MethodHandle MADVISE = findMadvise();

    private ReadAheadAdvice() {}

    @SuppressWarnings("restricted")
    private static @Nullable MethodHandle findMadvise() {
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find("madvise")
                .map(address ->
                        linker.downcallHandle(address, FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT)))
                .orElse(null);
    }

    /**
     * Starts the reads, without waiting for them. It is only advice, and harmless even if the mapping has been closed.
     */
    static void request(MemorySegment mapped, long offset, long length) {
        long start = offset - offset % ALIGNMENT;
        long end = Math.min(mapped.byteSize(), offset + length);
        if (MADVISE != null && start < end) {
            try {
                var _ = (int) MADVISE.invokeExact(mapped.address() + start, end - start, WILL_NEED);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }
}

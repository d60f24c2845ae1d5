package org.trixel.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Advice to the kernel, by {@code madvise}, on memory that scans read.
 */
final class MemoryAdvice {
    private static final int WILL_NEED = 3;
    /** Linux reads no more for one call than a disk's read-ahead or its largest request, which may be this little. */
    private static final long MAX_BYTES_PER_CALL = 128 << 10;

    /** Larger pages refuse an address that is not a multiple of their size. */
    private static final long[] PAGE_SIZES = {4 << 10, 64 << 10};

    private static final @Nullable MethodHandle MADVISE = findMadvise();

    private MemoryAdvice() {}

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
     * Starts to read just the pages that a scan is about to use. Left to guess, the kernel reads up to megabytes beyond
     * them. Those bytes are other tiles' pieces, and if the data exceeds memory they are evicted unused. It is harmless
     * even if the mapping has been closed.
     */
    static void request(MemorySegment mapped, long offset, long length) {
        long end = Math.min(mapped.byteSize(), offset + length);
        for (long pageSize : PAGE_SIZES) {
            long start = offset - offset % pageSize;
            while (start < end && advise(mapped.address() + start, Math.min(MAX_BYTES_PER_CALL, end - start))) {
                start += MAX_BYTES_PER_CALL;
            }
            if (start >= end) {
                return;
            }
        }
    }

    private static boolean advise(long address, long length) {
        try {
            return MADVISE != null && (int) MADVISE.invokeExact(address, length, WILL_NEED) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}

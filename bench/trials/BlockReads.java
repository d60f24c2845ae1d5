import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Ways to bring checked blocks out of the page cache. The argument is a file of a gigabyte or more. */
public final class BlockReads {
    private static long sink;

    public static void main(String[] arguments) throws Exception {
        FileChannel file = FileChannel.open(Path.of(arguments[0]));
        long size = file.size();
        for (int length : new int[] {2_000, 10_000, 75_000}) {
            byte[] heap = new byte[length];
            ByteBuffer direct = ByteBuffer.allocateDirect(length);
            for (int round = 0; round < 2; round++) {
                try (Arena arena = Arena.ofShared()) {
                    MemorySegment map = file.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
                    LongConsumer copy = at -> {
                        MemorySegment.copy(map, ValueLayout.JAVA_BYTE, at, heap, 0, length);
                        check(ByteBuffer.wrap(heap));
                    };
                    time("read to the heap", size, length, at -> check(read(file, ByteBuffer.wrap(heap), at)));
                    time("read to native memory", size, length, at -> check(read(file, direct.clear(), at)));
                    time("copy from a new mapping", size, length, copy);
                    time("copy from the mapping", size, length, copy);
                    time("check in the mapping", size, length, at -> check(map.asSlice(at, length).asByteBuffer()));
                    time("check alone, in cache", size, length, _ -> check(ByteBuffer.wrap(heap)));
                }
            }
        }
    }

    private static ByteBuffer read(FileChannel file, ByteBuffer into, long at) {
        try {
            file.read(into, at);
            return into.flip();
        } catch (java.io.IOException e) {
            throw new java.io.UncheckedIOException(e);
        }
    }

    private static void check(ByteBuffer block) {
        CRC32C crc = new CRC32C();
        crc.update(block);
        sink += crc.getValue();
    }

    private static void time(String name, long size, int length, LongConsumer read) {
        long start = System.nanoTime();
        for (long at = 3; at + length <= size; at += length) {
            read.accept(at);
        }
        System.out.printf("%6d %-26s %5.1f GB/s%n", length, name, (double) size / (System.nanoTime() - start));
    }
}

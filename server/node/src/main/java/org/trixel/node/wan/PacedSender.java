package org.trixel.node.wan;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.Slice;

/**
 * Sends messages of one {@link TrafficClass} over a {@link WanLink}: it cuts each message into slices, and waits before
 * each slice for as long as the link's congestion control says. Both the requests and the replies of paced calls pass
 * through here.
 */
record PacedSender(WanLink link, TrafficClass trafficClass) {

    /**
     * Blocks for as long as the message may take. Whole, a parcel would hold a slow link for a good part of a second.
     */
    void send(Object message, Consumer<Slice.Builder> slices) {
        MessageLite whole = (MessageLite) message;
        try (Slicer slicer = new Slicer(this, whole.getSerializedSize(), slices)) {
            whole.writeTo(slicer);
            slicer.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends a message as it is serialised, so that no site needs a second copy of it on the heap. */
    private static final class Slicer extends OutputStream {
        private final PacedSender sender;
        private final int messageBytes;
        private final Consumer<Slice.Builder> slices;
        private int sentBytes;
        private ByteBuffer slice;

        Slicer(PacedSender sender, int messageBytes, Consumer<Slice.Builder> slices) {
            this.sender = sender;
            this.messageBytes = messageBytes;
            this.slices = slices;
            slice = nextSlice();
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            for (int done = 0; done < length; ) {
                if (!slice.hasRemaining()) {
                    sendSlice();
                    slice = nextSlice();
                }
                int part = Math.min(length - done, slice.remaining());
                slice.put(bytes, offset + done, part);
                done += part;
            }
        }

        void finish() {
            sendSlice();
        }

        private ByteBuffer nextSlice() {
            return ByteBuffer.allocate(Math.min(messageBytes - sentBytes, sender.link.sliceBytes(sender.trafficClass)));
        }

        @SuppressWarnings("ByteBufferBackingArray") // The slice comes from allocate, so it is the whole array.
        private void sendSlice() {
            Duration wait = sender.link.reserve(sender.trafficClass, slice.capacity());
            if (wait.isPositive()) {
                InterruptibleWaits.sleep(wait);
            }
            slices.accept(Slice.newBuilder()
                    .setContent(UnsafeByteOperations.unsafeWrap(slice.array()))
                    .setMessageBytes(messageBytes)
                    .setFirst(sentBytes == 0)
                    .setLast(sentBytes + slice.capacity() == messageBytes));
            sentBytes += slice.capacity();
        }

        @Override
        public void close() {
            if (sentBytes < messageBytes) {
                JobTrafficCounter.noteUnsent(messageBytes - sentBytes);
            }
        }
    }
}

package org.trixel.cluster.link;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * Copies one direction of one TCP connection, at the pace of an {@link EmulatedLink}. One thread reads packets and
 * stamps each with its time of arrival; another writes them out when that time has come.
 */
final class EmulatedPipe {
    /** Like a TCP window: a receiver that stops reading soon stops the sender. */
    private static final int WINDOW_BYTES = 8 << 20;

    /** No bytes mark the end of the stream. */
    private record Packet(byte[] bytes, long arrival) {}

    private final BlockingQueue<Packet> inFlight = new LinkedBlockingQueue<>();
    private final Semaphore window = new Semaphore(WINDOW_BYTES);
    private final Socket from;
    private final Socket to;
    private final EmulatedLink link;

    EmulatedPipe(Socket from, Socket to, EmulatedLink link) {
        this.from = from;
        this.to = to;
        this.link = link;
    }

    /** Returns when the sender has ended its stream and all has arrived, or when the receiver has gone. */
    void run() {
        Thread taker = Thread.startVirtualThread(this::take);
        try {
            deliver();
        } catch (IOException | InterruptedException receiverGone) {
            taker.interrupt();
        }
    }

    private void take() {
        byte[] buffer = new byte[link.packetBytes()];
        try {
            InputStream input = from.getInputStream();
            for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
                window.acquire(length);
                long departure = link.depart(length, System.nanoTime());
                inFlight.add(new Packet(Arrays.copyOf(buffer, length), departure + link.delayNanos()));
                sleepUntil(link.roomAfter(departure));
            }
        } catch (IOException | InterruptedException senderGone) {
            // What it had sent still arrives, and then the end.
        }
        inFlight.add(new Packet(new byte[0], System.nanoTime() + link.delayNanos()));
    }

    private void deliver() throws IOException, InterruptedException {
        OutputStream output = to.getOutputStream();
        while (true) {
            Packet packet = inFlight.take();
            sleepUntil(packet.arrival());
            link.awaitNotCut();
            if (packet.bytes().length == 0) {
                to.shutdownOutput();
                return;
            }
            output.write(packet.bytes());
            window.release(packet.bytes().length);
        }
    }

    private static void sleepUntil(long nanoTime) throws InterruptedException {
        long nanos = nanoTime - System.nanoTime();
        if (nanos > 0) {
            Thread.sleep(Duration.ofNanos(nanos));
        }
    }
}

package org.trixel.cluster.link;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Copies one direction of one TCP connection, at the pace of an {@link EmulatedLink}. One thread reads packets and
 * stamps each with its time of arrival; another writes them out when that time has come.
 */
final class EmulatedPipe {
    /** No bytes mark the end of the stream. */
    private record Packet(byte[] bytes, long arrival) {}

    private final BlockingQueue<Packet> inFlight = new LinkedBlockingQueue<>();
    private final PipeWindow window;
    private final Socket from;
    private final Socket to;
    private final EmulatedLink link;

    EmulatedPipe(Socket from, Socket to, EmulatedLink link, PipeWindow window) {
        this.window = window;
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
        Uninterruptibles.joinUninterruptibly(taker);
        window.releaseAll();
    }

    private void take() {
        // Thousands of connections are idle, and each waits with this buffer alone.
        byte[] head = new byte[EmulatedLink.MIN_PACKET];
        try {
            InputStream input = from.getInputStream();
            for (int read = input.read(head); read > 0; read = input.read(head)) {
                int ready = read < head.length ? read : Math.min(read + input.available(), link.packetBytes());
                int length = window.acquire(read, ready);
                byte[] bytes = Arrays.copyOf(head, length);
                new DataInputStream(input).readFully(bytes, read, length - read);
                long departure = link.depart(length, System.nanoTime());
                inFlight.add(new Packet(bytes, departure + link.delayNanos()));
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

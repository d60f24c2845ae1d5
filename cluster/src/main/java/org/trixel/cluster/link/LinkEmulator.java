package org.trixel.cluster.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/** A TCP relay that delays, caps and counts all traffic between sites. {@link Routes} says how it gets here. */
public final class LinkEmulator implements AutoCloseable {
    private static final int BACKLOG = 512;

    private final List<String> sites;
    private final Link[][] links;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<ServerSocket> listeners = new ArrayList<>();

    public LinkEmulator(Federation federation, Wan wan) throws IOException {
        sites = federation.sites();
        links = new Link[sites.size()][sites.size()];
        forEachPair((from, to) -> links[from][to] = new Link(
                wan.oneWayDelay(from, to, sites.size()),
                wan.megabitsPerSecond(),
                Duration.ofMillis(wan.queueMillis())));
        for (Member member : federation.members()) {
            int to = sites.indexOf(member.site());
            for (int from = 0; from < sites.size(); from++) {
                if (from != to) {
                    listen(from, to, member.port());
                    listen(from, to, member.raftPort());
                }
            }
        }
    }

    public List<Traffic> traffic() {
        List<Traffic> traffic = new ArrayList<>();
        forEachPair((from, to) -> traffic.add(new Traffic(sites.get(from), sites.get(to), links[from][to].bytes())));
        return traffic;
    }

    /** Cuts these links, and heals all others. */
    public void apply(Set<Cut> cuts) {
        forEachPair((from, to) -> links[from][to].setCut(cuts.contains(new Cut(sites.get(from), sites.get(to)))));
    }

    private void forEachPair(BiConsumer<Integer, Integer> action) {
        for (int from = 0; from < sites.size(); from++) {
            for (int to = 0; to < sites.size(); to++) {
                if (from != to) {
                    action.accept(from, to);
                }
            }
        }
    }

    private void listen(int from, int to, int port) throws IOException {
        var listener = new ServerSocket();
        listeners.add(listener);
        try {
            listener.bind(new InetSocketAddress(Routes.gatewayOf(from), port), BACKLOG);
        } catch (IOException e) {
            throw new IOException(
                    "Cannot listen on %s:%d. On macOS, first run: sudo ifconfig lo0 alias %1$s"
                            .formatted(Routes.gatewayOf(from), port),
                    e);
        }
        threads.execute(() -> accept(listener, links[from][to], links[to][from]));
    }

    private void accept(ServerSocket listener, Link out, Link back) {
        try {
            while (true) {
                Socket caller = listener.accept();
                threads.execute(() -> relay(caller, out, back));
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static void relay(Socket caller, Link out, Link back) {
        try (caller;
                var callee = new Socket()) {
            // TCP's handshake takes a round trip.
            Thread.sleep(Duration.ofNanos(out.delayNanos() + back.delayNanos()));
            out.awaitWhole();
            back.awaitWhole();
            callee.connect(new InetSocketAddress(Routes.LOOPBACK, caller.getLocalPort()));
            caller.setTcpNoDelay(true);
            callee.setTcpNoDelay(true);
            Thread replies = Thread.startVirtualThread(new Pipe(callee, caller, back)::run);
            new Pipe(caller, callee, out).run();
            replies.join();
        } catch (IOException | InterruptedException nodeIsDown) {
            // The caller finds its connection closed.
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        threads.shutdownNow();
    }
}

package org.trixel.cluster.link;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * A wide-area network emulator: a TCP proxy that delays, limits, counts and can cut all traffic between the sites of a
 * local cluster. It listens on each node's two ports once for every other site, so the address that was called tells it
 * which link a connection crosses. {@link EmulatorRoutes} sends the nodes' traffic to those addresses.
 */
public final class LinkEmulator implements AutoCloseable {
    private static final int BACKLOG = 512;

    private final WanSpec wan;
    private final int initialSites;
    private final Map<LinkCut, EmulatedLink> links = new LinkedHashMap<>();
    private final Map<Member, Set<String>> reachedFrom = new HashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<ServerSocket> listeners = new ArrayList<>();

    /** For the packets in flight on all connections. */
    private final AtomicLong freeBytes = new AtomicLong(Runtime.getRuntime().maxMemory() / 4);

    /** @param initialSites how many sites the round trips were given for */
    public LinkEmulator(Federation federation, WanSpec wan, int initialSites) throws IOException {
        this.wan = wan;
        this.initialSites = initialSites;
        addRoutes(federation);
    }

    /** Begins to listen for any nodes and sites that have joined since the last call. */
    public void addRoutes(Federation federation) throws IOException {
        List<String> sites = federation.sites();
        for (String from : sites) {
            for (String to : sites) {
                if (!from.equals(to)) {
                    links.computeIfAbsent(
                            new LinkCut(from, to),
                            _ -> new EmulatedLink(
                                    wan.oneWayDelay(sites.indexOf(from), sites.indexOf(to), initialSites),
                                    wan.megabitsPerSecond(),
                                    Duration.ofMillis(wan.queueMillis())));
                }
            }
        }
        for (Member member : federation.members()) {
            for (String from : sites) {
                if (!from.equals(member.site())
                        && reachedFrom
                                .computeIfAbsent(member, _ -> new HashSet<>())
                                .add(from)) {
                    EmulatedLink out = requireNonNull(links.get(new LinkCut(from, member.site())));
                    EmulatedLink back = requireNonNull(links.get(new LinkCut(member.site(), from)));
                    listen(sites.indexOf(from), member.port(), out, back);
                    listen(sites.indexOf(from), member.raftPort(), out, back);
                }
            }
        }
    }

    public List<LinkTraffic> traffic() {
        return links.entrySet().stream()
                .map(link -> new LinkTraffic(
                        link.getKey().from(),
                        link.getKey().to(),
                        link.getValue().bytes()))
                .toList();
    }

    /** Cuts these links, and heals all others. */
    public void setCuts(Set<LinkCut> cuts) {
        links.forEach((ends, link) -> link.setCut(cuts.contains(ends)));
    }

    private void listen(int from, int port, EmulatedLink out, EmulatedLink back) throws IOException {
        var listener = new ServerSocket();
        listeners.add(listener);
        try {
            listener.bind(new InetSocketAddress(EmulatorRoutes.gatewayOf(from), port), BACKLOG);
        } catch (IOException e) {
            throw new IOException(
                    "Cannot listen on %s:%d. On macOS, first run: sudo ifconfig lo0 alias %1$s"
                            .formatted(EmulatorRoutes.gatewayOf(from), port),
                    e);
        }
        threads.execute(() -> accept(listener, out, back));
    }

    private void accept(ServerSocket listener, EmulatedLink out, EmulatedLink back) {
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

    private void relay(Socket caller, EmulatedLink out, EmulatedLink back) {
        try (caller;
                var callee = new Socket()) {
            // TCP's handshake takes a round trip.
            Thread.sleep(Duration.ofNanos(out.delayNanos() + back.delayNanos()));
            out.awaitNotCut();
            back.awaitNotCut();
            callee.connect(
                    new InetSocketAddress(InetAddress.ofLiteral(EmulatorRoutes.LOOPBACK), caller.getLocalPort()));
            caller.setTcpNoDelay(true);
            callee.setTcpNoDelay(true);
            Thread replies =
                    Thread.startVirtualThread(new EmulatedPipe(callee, caller, back, new PipeWindow(freeBytes))::run);
            new EmulatedPipe(caller, callee, out, new PipeWindow(freeBytes)).run();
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

package org.trixel.bench.setup;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.trixel.client.TrixelClient;
import org.trixel.protocol.security.ClientTokens;

/**
 * The clients of a benchmark's simulated users, spread evenly over a federation's nodes and so over its sites. Each
 * starts at its own node, and fails over to those listed after it.
 */
public final class ClientPool implements AutoCloseable {
    /** Each has a thread and a connection of its own. */
    private static final int MAX_CLIENTS = 60;

    private final List<TrixelClient> clients = new ArrayList<>();
    private final IntFunction<String> nameOf;
    private final List<String> urls;
    private final ClientTokens tokens;

    /** @param environment with TRIXEL_URL and the {@link ClientTokens} */
    public ClientPool(Map<String, String> environment, Duration timeout) {
        this(environment, timeout, DriverPart.WHOLE);
    }

    /**
     * The users of one of several drivers start only at the first nodes listed, since those are at their site. Cells and
     * results would otherwise cross the links that the benchmark is to measure.
     */
    public ClientPool(Map<String, String> environment, Duration timeout, DriverPart part) {
        this(
                List.of(requireNonNull(environment.get("TRIXEL_URL")).strip().split("\\s*,\\s*")),
                ClientTokens.fromEnvironment(environment),
                timeout,
                part.count(),
                user -> "user" + user);
    }

    private ClientPool(
            List<String> urls, ClientTokens tokens, Duration timeout, int drivers, IntFunction<String> nameOf) {
        this.urls = urls;
        this.tokens = tokens;
        this.nameOf = nameOf;
        listsOfClients(urls, drivers).forEach(list -> clients.add(new TrixelClient(list, tokens, timeout)));
    }

    static List<List<String>> listsOfClients(List<String> urls, int drivers) {
        int near = Math.ceilDiv(urls.size(), drivers);
        int count = Math.min(MAX_CLIENTS, near);
        List<List<String>> lists = new ArrayList<>();
        for (int client = 0; client < count; client++) {
            List<String> rotated = new ArrayList<>(urls);
            Collections.rotate(rotated.subList(0, near), -client * near / count);
            lists.add(rotated);
        }
        return lists;
    }

    /** New clients that know only the first nodes listed. */
    public ClientPool atFirst(int nodes, Duration timeout) {
        return new ClientPool(urls.subList(0, Math.min(nodes, urls.size())), tokens, timeout, 1, nameOf);
    }

    /** New clients that know only the first node listed, and are all one user. */
    public ClientPool asOneUser(String name, Duration timeout) {
        return new ClientPool(urls.subList(0, 1), tokens, timeout, 1, _ -> name);
    }

    /** Consecutive users are far apart in the list, which usually goes site by site. */
    public TrixelClient of(int user) {
        int stride = clients.size() / 3 + 1;
        while (IntMath.gcd(stride, clients.size()) != 1) {
            stride++;
        }
        return clients.get(Math.floorMod((long) user * stride, clients.size())).forUser(nameOf.apply(user));
    }

    @Override
    public void close() {
        clients.forEach(TrixelClient::close);
    }
}

package org.trixel.http;

import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Serves HTTP/1.1 with Jetty, on a socket that is bound already. Each request is answered on a virtual thread. */
final class JettyServer implements AutoCloseable {
    private static final int MAX_THREADS = 4;
    private static final int MAX_CONNECTIONS = 2048;
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    /** So that connections which send nothing cannot keep a health check out for long. */
    private static final Duration IDLE_TIMEOUT_WHEN_FULL = Duration.ofSeconds(2);

    private final Server server;

    /** @param keys for TLS */
    JettyServer(ServerSocketChannel socket, Optional<KeyStore> keys, Consumer<HttpCall> routes) throws IOException {
        QueuedThreadPool threads = new QueuedThreadPool(MAX_THREADS, 1);
        threads.setName("http");
        threads.setDaemon(true);
        threads.setReservedThreads(0);
        threads.setStopTimeout(0);
        server = new Server(threads);

        ServerConnector connector = new ServerConnector(
                server,
                /* acceptors= */ 0,
                /* selectors= */ 1,
                AbstractConnectionFactory.getFactories(
                        keys.map(JettyServer::tlsWith).orElse(null), new HttpConnectionFactory(configuration())));
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        connector.open(socket);
        server.addConnector(connector);

        NetworkConnectionLimit limit = new NetworkConnectionLimit(MAX_CONNECTIONS, server);
        limit.setEndPointIdleTimeout(IDLE_TIMEOUT_WHEN_FULL.toMillis());
        server.addBean(limit);
        server.setHandler(new Handler.Abstract.NonBlocking() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) {
                Thread.startVirtualThread(() -> new HttpCall(request, response).answerBy(routes, callback));
                return true;
            }
        });
        LifeCycle.start(server);
    }

    private static HttpConfiguration configuration() {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        // Some readers add a slash to an address that ends with one, and an entry's name may have a percent sign.
        http.setUriCompliance(UriCompliance.DEFAULT.with(
                "trixel",
                UriCompliance.Violation.AMBIGUOUS_EMPTY_SEGMENT,
                UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING));
        // A health check may call by address, though the certificate has a name.
        http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
        // Each connection would keep a table of some 100 KB.
        http.setHeaderCacheSize(0);
        return http;
    }

    private static SslContextFactory.Server tlsWith(KeyStore keys) {
        SslContextFactory.Server tls = new SslContextFactory.Server();
        tls.setKeyStore(keys);
        tls.setKeyStorePassword("");
        return tls;
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
    }
}

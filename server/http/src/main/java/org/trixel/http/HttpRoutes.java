package org.trixel.http;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;
import org.trixel.http.zarr.ZarrResults;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.node.NodeAccess;
import org.trixel.node.auth.Principal;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.JobRecord;

/** The table of a node's HTTP addresses, which {@code docs/reference/http.md} describes, and of who may ask for each. Thread-safe. */
final class HttpRoutes implements Consumer<HttpCall> {
    private static final String CHUNK_TYPE = "application/octet-stream";
    private static final Pattern TIFF_KEY = Pattern.compile("([^/]+)/(\\d{1,18})\\.tif");

    private final NodeAccess node;
    private final SignedAddresses addresses;
    private final PrometheusMetrics metrics;
    private final ZarrResults results;
    private final ReplyMemory memory;
    private final ConsoleFiles consoleFiles = new ConsoleFiles();
    private final ConsoleCalls consoleCalls;

    /** By the first segment of the path. Each handler gets the others. */
    private final Map<String, BiConsumer<HttpCall, List<String>>> handlers = Map.of(
            "healthz",
            leaf(call -> sendText(call, HttpStatus.OK_200, "ok")),
            "readyz",
            leaf(this::readiness),
            "metrics",
            leaf(this::scrape),
            "results",
            this::result,
            SignedAddresses.ROUTE,
            this::signedResult,
            "",
            (call, _) -> consoleFiles.send(call, "index.html"),
            "console",
            (call, path) -> consoleFiles.send(call, String.join("/", path)),
            "api",
            this::consoleCall);

    HttpRoutes(NodeAccess node, SignedAddresses addresses, PrometheusMetrics metrics) {
        this.node = node;
        this.addresses = addresses;
        this.metrics = metrics;
        results = new ZarrResults(node.heap(), node.catalog()::job);
        memory = new ReplyMemory(node.heap());
        consoleCalls = new ConsoleCalls(node.calls(), memory);
    }

    @Override
    public void accept(HttpCall call) {
        Stopwatch time = new Stopwatch();
        List<String> path = call.path();
        BiConsumer<HttpCall, List<String>> handler = handlers.get(first(path));
        try {
            if (handler == null) {
                other(call);
            } else {
                handler.accept(call, rest(path));
            }
        } catch (RuntimeException e) {
            call.sendFailure(e);
        } finally {
            metrics.observeRequest(handler == null ? "other" : "/" + first(path), call.status(), time.elapsed());
        }
    }

    private BiConsumer<HttpCall, List<String>> leaf(Consumer<HttpCall> handler) {
        return (call, path) -> {
            if (!path.isEmpty()) {
                other(call);
            } else if (call.allows("GET", "HEAD")) {
                handler.accept(call);
            }
        };
    }

    private void readiness(HttpCall call) {
        node.unreadiness()
                .get()
                .ifPresentOrElse(
                        why -> sendText(call, HttpStatus.SERVICE_UNAVAILABLE_503, "The node is not ready. " + why),
                        () -> sendText(call, HttpStatus.OK_200, "ready"));
    }

    /** Outside admission control, since an overloaded node is the one to watch. */
    private void scrape(HttpCall call) {
        var _ = callerOf(call);
        call.send(HttpStatus.OK_200, PrometheusMetrics.CONTENT_TYPE, metrics.scrape());
    }

    private void result(HttpCall call, List<String> path) {
        serveResult(call, callerOf(call), path);
    }

    /** A token would not help the reader of a signed address, so the refusal does not ask for one. */
    private void signedResult(HttpCall call, List<String> path) {
        SignedAddresses.Signer signer = addresses.signerOf(first(path), jobIn(rest(path)));
        try {
            serveResult(
                    call,
                    node.authenticator().userNamed(signer.user(), signer.tokenIndex(), new JobId(jobIn(rest(path)))),
                    rest(path));
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.BAD_TOKEN) {
                throw e;
            }
            // A node that is catching up may not have heard of the user yet.
            ErrorCode code = node.unreadiness().get().isEmpty() ? ErrorCode.FORBIDDEN : ErrorCode.NODE_UNREACHABLE;
            throw new TrixelException(code, "This address was made for '%s'. %s", signer.user(), e.getMessage())
                    .causedBy(e);
        }
    }

    /** @param path the job, and a key in its store */
    private void serveResult(HttpCall call, Principal.Client caller, List<String> path) {
        if (!call.allows("GET", "HEAD")) {
            return;
        }
        JobId job = new JobId(jobIn(path));
        String key = String.join("/", rest(path));
        ZarrResults.Fetcher fetcher =
                (request, frames) -> node.calls().call(caller, ClientsGrpc.getFetchMethod(), request, frames);
        Consumer<JobRecord> checkDelivery = record -> {
            node.permissions().checkDelivery(caller, record);
            node.catalog().checkNotCancelled(job);
        };
        Matcher tiff = TIFF_KEY.matcher(key);
        Runnable send = () -> {
            if (tiff.matches()) {
                long map = Long.parseLong(tiff.group(2));
                sendFile(call, caller, "image/tiff", results.tiffOf(job, tiff.group(1), map, fetcher, checkDelivery));
            } else if (key.isEmpty()) {
                sendFile(call, caller, CHUNK_TYPE, results.listOfMaps(job, first(path), fetcher, checkDelivery));
            } else {
                sendZarr(call, caller, key, results.prepare(job, key, fetcher, checkDelivery));
            }
        };
        node.calls().admit(caller, () -> call.whileConnected(send));
    }

    private void sendZarr(HttpCall call, Principal caller, String key, Supplier<Optional<byte[]>> object) {
        String type = key.contains(".z") ? HttpCall.JSON_TYPE : CHUNK_TYPE;
        memory.with(
                caller.user(),
                ZarrResults.BYTES_TO_READ,
                () -> object.get().ifPresentOrElse(bytes -> call.sendObject(type, bytes), call::sendNotFound));
    }

    private void sendFile(HttpCall call, Principal caller, String type, ZarrResults.RangedFile file) {
        call.sendObject(type, file.length(), (first, end, sender) -> {
            Supplier<byte[]> piece = file.prepare(first, end);
            memory.with(caller.user(), ZarrResults.BYTES_TO_READ, () -> sender.accept(ByteBuffer.wrap(piece.get())));
        });
    }

    private void consoleCall(HttpCall call, List<String> path) {
        consoleCalls.answer(call, callerOf(call), String.join("/", path));
    }

    private void other(HttpCall call) {
        var _ = callerOf(call);
        call.sendNotFound();
    }

    private Principal.Client callerOf(HttpCall call) {
        String token = call.bearerToken()
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_TOKEN, "This address needs the header 'Authorization: Bearer TOKEN'."));
        return node.authenticator().authenticate(token, /* operatorToken= */ "");
    }

    private static String jobIn(List<String> path) {
        String store = first(path);
        return store.endsWith(SignedAddresses.ENDING) ? store.substring(0, store.lastIndexOf('.')) : store;
    }

    private static String first(List<String> path) {
        return path.isEmpty() ? "" : path.getFirst();
    }

    private static List<String> rest(List<String> path) {
        return path.stream().skip(1).toList();
    }

    private static void sendText(HttpCall call, int status, String text) {
        call.send(status, HttpCall.TEXT_TYPE, (text + "\n").getBytes(StandardCharsets.UTF_8));
    }
}

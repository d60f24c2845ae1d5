package org.trixel.bench.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.formats.read.FileReaders;
import org.trixel.node.process.Logging;

/**
 * A long-lived client for the comparison with other systems, whose processes also stay up, so that no timing includes
 * the start of a JVM. It reads one JSON request a line from standard input, and answers each with a line that says how
 * long it took.
 */
public final class WarmClient {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final TrixelClient client;
    private HeldResult last = new HeldResult();

    private WarmClient(TrixelClient client) {
        this.client = client;
    }

    static void main() throws IOException {
        Logging.forClient();
        try (TrixelClient client = TrixelClient.fromEnvironment(TIMEOUT);
                var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
            WarmClient warm = new WarmClient(client);
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                System.out.println(JSON.writeValueAsString(warm.answer(JSON.readTree(line))));
            }
        }
    }

    private Map<String, Object> answer(JsonNode request) throws IOException {
        if (request.has("job")) {
            return run(new JobText(
                    request.get("job").asText(), request.path("regions").asText("")));
        }
        if (request.has("ingest")) {
            return ingest(
                    request.get("ingest").asText(), Path.of(request.get("file").asText()));
        }
        if (request.has("describe")) {
            return Map.of(
                    "bytes", client.dataset(request.get("describe").asText()).bytes());
        }
        last.save(Path.of(request.get("save").asText()));
        return Map.of();
    }

    /** From submission until the last group is in memory. */
    private Map<String, Object> run(JobText job) {
        last = new HeldResult();
        long start = System.nanoTime();
        client.run(job, OptionalLong.empty(), last, ProgressListener.NONE);
        return Map.of("seconds", secondsSince(start));
    }

    private Map<String, Object> ingest(String dataset, Path file) {
        long start = System.nanoTime();
        client.ingest(dataset, List.of(_ -> FileReaders.open(file, Map.of(), List.of())), ProgressListener.NONE);
        return Map.of("seconds", secondsSince(start));
    }

    private static double secondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}

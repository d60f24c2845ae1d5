package org.trixel.cli;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.function.Function;
import org.trixel.client.TrixelClient;

/** What a command, run in this JVM, printed and returned. */
record Outcome(int status, String out, String err) {

    static Outcome of(Function<Duration, TrixelClient> connector, String... arguments) {
        var out = new StringWriter();
        var err = new StringWriter();
        int status = new TrixelCommand(new PrintWriter(out), new PrintWriter(err), connector).execute(arguments);
        return new Outcome(status, out.toString(), err.toString());
    }

    /** Standard output, which must be one JSON object and nothing else. */
    JsonNode json() throws IOException {
        return new ObjectMapper()
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readTree(out);
    }
}

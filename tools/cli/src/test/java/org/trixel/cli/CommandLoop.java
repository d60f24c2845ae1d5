package org.trixel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.trixel.client.TrixelClient;
import org.trixel.node.process.Logging;

/**
 * Runs one command after another, for end-to-end tests that would otherwise start hundreds of JVMs
 * ({@code testing/e2e/harness/one_jvm.py}). Each line of input is a JSON array of arguments. It is answered by a line with
 * an array of the exit status, the standard output and the standard error.
 */
final class CommandLoop {
    private CommandLoop() {}

    static void main() throws IOException {
        Logging.forClient();
        var json = new ObjectMapper();
        var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            var out = new StringWriter();
            var err = new StringWriter();
            int status = new TrixelCommand(new PrintWriter(out), new PrintWriter(err), TrixelClient::fromEnvironment)
                    .execute(json.readValue(line, String[].class));
            System.out.write(json.writeValueAsBytes(List.of(status, out.toString(), err.toString())));
            System.out.println();
        }
    }
}

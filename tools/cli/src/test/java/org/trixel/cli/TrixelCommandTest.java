package org.trixel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.client.TrixelClient;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.ClientTokens;

/** What commands do before, or without, reaching a federation. */
class TrixelCommandTest {
    private static final String JOB = "{from: rain, time: [2020-01-01, 2020-01-02], compute: {n: count(rain.rate)}}";

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            nonsense                                         | BAD_ARGUMENT | nonsense
            status --timeout soon                            | BAD_ARGUMENT | length of time
            status --timeout 0s                              | BAD_ARGUMENT | longer than
            run DIR/job.yaml                                 | BAD_ARGUMENT | --output
            run DIR/absent.yaml -o DIR/out.nc                | BAD_JOB      | absent.yaml
            ingest rain                                      | BAD_ARGUMENT | FILE
            ingest rain DIR/absent.nc                        | BAD_FILE     | absent.nc
            delete rain                                      | BAD_ARGUMENT | either
            delete rain --granule g --time 2020-01 2020-02   | BAD_ARGUMENT | either
            delete rain --granule=                           | BAD_ARGUMENT | empty
            delete rain --granule Z\uFFFDrich.nc             | BAD_ARGUMENT | LC_ALL
            dataset alter rain                               | BAD_ARGUMENT | --halo-km
            dataset alter rain --halo-km 5 --cancel          | BAD_ARGUMENT | --cancel alone
            dataset alter rain --halo-km NaN                 | BAD_ARGUMENT | between 0
            dataset create rain --like f.nc --variables a,a  | BAD_ARGUMENT | once
            cluster env --dir DIR                            | BAD_ARGUMENT | no cluster
            cluster start-node a --dir DIR --no-compaction   | BAD_ARGUMENT | --no-compaction
            cluster up --dir DIR --sites 0                   | BAD_ARGUMENT | 0 sites
            cluster up --dir DIR --round-trip-ms 40,80       | BAD_ARGUMENT | 3 pairs
            """)
    void badInputIsRefusedInJsonAndChangesNothing(String line, String code, String words) throws IOException {
        Outcome outcome = trixel(line + " --json");
        assertThat(outcome.status()).isEqualTo(2);
        assertThat(outcome.json().at("/error/code").asText()).isEqualTo(code);
        assertThat(outcome.json().at("/error/message").asText()).contains(words);
        assertThat(dir).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "cluster", "dataset", "stauts"})
    void anIncompleteLineGetsHelpOnStandardError(String line) {
        Outcome outcome = trixel(line);
        assertThat(outcome.status()).isEqualTo(2);
        assertThat(outcome.out()).isEmpty();
        assertThat(outcome.err()).containsAnyOf("Commands:", "Did you mean");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "status",
                "dataset create",
                "dataset alter",
                "dataset list",
                "dataset show",
                "ingest",
                "delete",
                "explain",
                "run",
                "submit",
                "result"
            })
    void everyClientCommandTakesATimeoutAndJson(String command) {
        Outcome outcome = trixel(command + " --help");
        assertThat(outcome.status()).isZero();
        assertThat(outcome.out()).contains("--timeout", "--json");
    }

    @Test
    void anUnreachableFederationIsStatusThreeAndKeepsTheOldResult() throws IOException {
        Files.writeString(dir.resolve("job.yaml"), JOB);
        Files.writeString(dir.resolve("out.csv"), "old");
        Outcome outcome = trixel("run DIR/job.yaml -o DIR/out.csv --timeout 1s --json");
        assertThat(outcome.status()).isEqualTo(3);
        assertThat(outcome.json().at("/error/code").asText()).isEqualTo("NODE_UNREACHABLE");
        assertThat(dir.resolve("out.csv")).hasContent("old");
        assertThat(dir.toFile().list()).containsExactlyInAnyOrder("job.yaml", "out.csv");
    }

    private Outcome trixel(String line) {
        String[] arguments = Arrays.stream(line.split(" +"))
                .filter(word -> !word.isEmpty())
                .map(word -> word.replace("DIR", dir.toString()))
                .toArray(String[]::new);
        var token = ClientTokens.of(new AccessToken("0".repeat(64), "0".repeat(64)));
        return Outcome.of(timeout -> new TrixelClient(List.of("https://127.0.0.1:1"), token, timeout), arguments);
    }
}

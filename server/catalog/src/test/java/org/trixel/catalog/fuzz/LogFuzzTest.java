package org.trixel.catalog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the {@link LogFuzzer} with half the heap of the smallest node, in a JVM that dies as a node would. */
class LogFuzzTest {
    private static final int LINES_SHOWN = 40;

    @ParameterizedTest
    @EnumSource
    void noEntryExhaustsOrDividesTheReplicas(LogFuzzer.Strategy strategy, @TempDir Path folder)
            throws IOException, InterruptedException {
        Path output = Path.of("target", "fuzz-" + strategy + ".txt");
        Process fuzzer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-XX:+UseG1GC",
                        "-XX:ActiveProcessorCount=2",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LogFuzzer.class.getName(),
                        strategy.name(),
                        folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            int status = fuzzer.waitFor();
            List<String> lines = Files.readAllLines(output);
            assertThat(status)
                    .as(
                            "The end of %s:%n%s",
                            output,
                            String.join("\n", lines.subList(Math.max(0, lines.size() - LINES_SHOWN), lines.size())))
                    .isZero();
        } finally {
            fuzzer.destroyForcibly();
        }
    }
}

package org.trixel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
    @ParameterizedTest
    @CsvSource({"/dev/null, 0", "/dev/full, 1"})
    void aCommandFailsIfItsAnswerCannotBeWritten(File output, int status) throws Exception {
        assumeTrue(output.exists(), "needs " + output);
        Process command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "--help")
                .redirectOutput(output)
                .start();
        String errors = new String(command.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(command.waitFor()).as(errors).isEqualTo(status);
        assertThat(errors.contains("could not be written")).as(errors).isEqualTo(status != 0);
    }
}

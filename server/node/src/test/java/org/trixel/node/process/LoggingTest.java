package org.trixel.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class LoggingTest {
    @Test
    void controlCharactersAreSpelledOutInLinesAndStackTraces() {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        PrintStream log = Logging.escaping(new PrintStream(file, true, UTF_8));

        log.println("line \033[2J\r");
        new IllegalStateException("outer \007", new RuntimeException("cause \233")).printStackTrace(log);

        assertThat(file.toString(UTF_8))
                .contains("line \\x1b[2J\\x0d\n", "outer \\x07\n", "cause \\x9b\n")
                .doesNotContain("\033", "\007", "\233");
    }
}

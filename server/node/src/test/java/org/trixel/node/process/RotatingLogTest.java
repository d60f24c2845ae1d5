package org.trixel.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingLogTest {
    @Test
    void twoGenerationsAreKeptAndTheJvmStillAppendsToTheNewest(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("node.log"), "0\n");
        try (OutputStream jvm = new FileOutputStream(file.toFile(), /* append= */ true);
                OutputStream log = new RotatingLog(file, 6)) {
            for (int line = 1; line <= 7; line++) {
                // Whoever logs may have been cancelled.
                Thread.currentThread().interrupt();
                log.write((line + "\n").getBytes(UTF_8));
                assertThat(Thread.interrupted()).isTrue();
            }
            jvm.write("end\n".getBytes(UTF_8));
        }
        assertThat(folder.resolve("node.log.1")).hasContent("3\n4\n5\n");
        assertThat(file).hasContent("6\n7\nend\n");
    }
}

package org.trixel.architecture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.architecture.Project.CLASSES;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The JVM ignores a compile command that matches nothing, so after a rename scans would only be slower. */
class JvmOptionsTest {
    private static final Pattern COMMAND =
            Pattern.compile("-XX:CompileCommand=\\w+,(?<type>[\\w.$]+)::(?<method>[\\w*]+)(,[\\d.]+)?");

    @Test
    void everyCompileCommandOfAllJvmsMatchesAMethod() throws IOException {
        assertThat(compileCommandsIn("jvm.options")).isNotEmpty().allMatch(JvmOptionsTest::matchesAMethod);
    }

    @Test
    void everyCompileCommandOfNodesMatchesAMethod() throws IOException {
        assertThat(compileCommandsIn("node.options")).isNotEmpty().allMatch(JvmOptionsTest::matchesAMethod);
    }

    @Test
    void aCommandForAMissingClassOrMethodIsNoticed() {
        String command = "-XX:CompileCommand=dontinline,org.trixel.piece.";
        assertThat(matchesAMethod(command + "Piece::open*")).isTrue();
        assertThat(matchesAMethod(command + "Piece::close*")).isFalse();
        assertThat(matchesAMethod(command + "Absent::*")).isFalse();
    }

    private static List<String> compileCommandsIn(String file) throws IOException {
        return Files.readAllLines(Project.ROOT.resolve("scripts", file)).stream()
                .filter(line -> line.startsWith("-XX:CompileCommand=") && !line.endsWith("=quiet"))
                .toList();
    }

    private static boolean matchesAMethod(String line) {
        Matcher command = COMMAND.matcher(line);
        if (!command.matches() || !CLASSES.contain(command.group("type"))) {
            return false;
        }
        String names = command.group("method").replace("*", ".*");
        return CLASSES.get(command.group("type")).getMethods().stream()
                .anyMatch(method -> method.getName().matches(names));
    }
}

package org.trixel.architecture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.architecture.Project.CLASSES;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts name classes in text, where neither a compiler nor an IDE notices that one was renamed. */
class NamesInScriptsTest {
    private static final Pattern CLASS_NAME = Pattern.compile("org\\.trixel\\.[\\w.]+");

    @ParameterizedTest
    @ValueSource(strings = {"trixel", "scripts/build.sh"})
    void everyClassThatTheLauncherStartsExists(String script) throws IOException {
        assertThat(CLASS_NAME
                        .matcher(Files.readString(Project.ROOT.resolve(script)))
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allMatch(CLASSES::contain);
    }

    @Test
    void everySlowTestThatIsListedExists() throws IOException {
        List<String> files = Project.MODULES.stream()
                .flatMap(module ->
                        MavenModule.javaFilesIn(Project.ROOT.resolve(module.path(), "src/test/java")).stream())
                .map(file -> "**/" + file.getFileName())
                .toList();
        assertThat(Files.readAllLines(Project.ROOT.resolve("testing/slow-tests.txt")).stream()
                        .filter(line -> line.endsWith(".java") && !line.startsWith("#") && !files.contains(line)))
                .isEmpty();
    }
}

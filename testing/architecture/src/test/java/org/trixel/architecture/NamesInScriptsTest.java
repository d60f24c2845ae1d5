package org.trixel.architecture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.architecture.Project.CLASSES;

import com.tngtech.archunit.core.domain.JavaMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher names classes and methods in text, where neither a compiler nor an IDE notices that one was renamed. */
class NamesInScriptsTest {
    private static final Pattern CLASS_AND_METHODS = Pattern.compile("(org\\.trixel\\.[\\w.$]+)(?:::([\\w*]+))?");

    /** The JVM ignores a compiler command that matches nothing, and jobs would only be slower. */
    @ParameterizedTest
    @ValueSource(strings = {"trixel", "scripts/build.sh", "scripts/jvm.options", "scripts/node.options"})
    void everyClassAndMethodThatTheLauncherNamesExists(String script) throws IOException {
        List<MatchResult> names = CLASS_AND_METHODS
                .matcher(Files.readString(Project.ROOT.resolve(script)))
                .results()
                .toList();
        assertThat(names).isNotEmpty();
        assertThat(names.stream().filter(name -> !exists(name)).map(MatchResult::group))
                .isEmpty();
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

    private static boolean exists(MatchResult name) {
        String methods = name.group(2) == null ? ".*" : name.group(2).replace("*", ".*");
        return CLASSES.contain(name.group(1))
                && CLASSES.get(name.group(1)).getMethods().stream()
                        .map(JavaMethod::getName)
                        .anyMatch(method -> method.matches(methods));
    }
}

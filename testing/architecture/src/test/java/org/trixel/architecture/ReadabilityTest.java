package org.trixel.architecture;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.architecture.Project.CLASSES;

import com.tngtech.archunit.core.domain.JavaClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules that let a newcomer find a class by its name, and read one package at a time. They hold for main code. */
class ReadabilityTest {
    @Test
    void packagesHaveNoCycles() {
        slices().matching("org.trixel.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    /** So that a name in a stack trace or a document means one class. Generated classes count too. */
    @Test
    void noTwoClassesShareAName() {
        Map<String, List<String>> byName = CLASSES.stream()
                .filter(type -> type.isTopLevelClass() && !type.getSimpleName().equals("package-info"))
                .collect(groupingBy(JavaClass::getSimpleName, mapping(JavaClass::getName, toList())));
        assertThat(byName.values().stream().filter(classes -> classes.size() > 1))
                .isEmpty();
    }

    @Test
    void everyPackageHasAPackageInfo() {
        assertThat(mainSources()
                        .map(file -> file.resolveSibling("package-info.java"))
                        .distinct()
                        .filter(Files::notExists)
                        .map(Project.ROOT::relativize))
                .isEmpty();
    }

    @Test
    void everyClassAndPackageHasJavadoc() {
        assertThat(mainSources().filter(file -> !hasOpeningJavadoc(file)).map(Project.ROOT::relativize))
                .isEmpty();
    }

    private static Stream<Path> mainSources() {
        return Project.MODULES.stream().flatMap(module -> module.mainSources().stream());
    }

    /** The formatter indents every other Javadoc comment of a file. */
    private static boolean hasOpeningJavadoc(Path file) {
        try {
            return Files.readAllLines(file).stream().anyMatch(line -> line.startsWith("/**"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

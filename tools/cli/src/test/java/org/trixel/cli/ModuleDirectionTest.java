package org.trixel.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The architecture: a module uses only those named for it here, and what they may use. */
class ModuleDirectionTest {
    private static final Map<String, List<String>> USES = Map.ofEntries(
            Map.entry("mesh", List.of()),
            Map.entry("model", List.of("mesh")),
            Map.entry("job", List.of("model")),
            Map.entry("piece", List.of("model")),
            Map.entry("disk", List.of("piece")),
            Map.entry("synthetic", List.of("model")),
            Map.entry("compute", List.of("job", "piece")),
            Map.entry("protocol", List.of("model")),
            Map.entry("catalog", List.of("protocol")),
            Map.entry("ingest", List.of("protocol", "piece")),
            Map.entry("node", List.of("catalog", "disk", "compute", "ingest")),
            Map.entry("client", List.of("ingest")),
            Map.entry("formats", List.of("model")),
            Map.entry("cluster", List.of("node", "client")),
            Map.entry("cli", List.of("cluster", "formats", "synthetic")));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("org.trixel");

    @Test
    void everyClassBelongsToAModule() {
        assertThat(CLASSES.stream().map(ModuleDirectionTest::moduleOf).distinct())
                .isNotEmpty()
                .isSubsetOf(USES.keySet());
    }

    @Test
    void modulesUseOnlyThoseBelowThem() {
        for (String module : USES.keySet()) {
            Set<String> forbidden = new TreeSet<>(USES.keySet());
            forbidden.removeAll(reachableFrom(module).toList());
            keepOut(
                    List.of(module),
                    forbidden.stream().map(ModuleDirectionTest::packagesOf).toArray(String[]::new));
        }
    }

    @Test
    void fileFormatsStopAtTheDoor() {
        keepOut(reachableFrom("cluster").toList(), "ucar..", "io.jhdf..", "dev.zarr..");
    }

    @Test
    void onlyTheCatalogKnowsRatis() {
        keepOut(
                USES.keySet().stream()
                        .filter(module -> !module.equals("catalog"))
                        .toList(),
                "org.apache.ratis..");
    }

    private static void keepOut(List<String> modules, String... packages) {
        noClasses()
                .that()
                .resideInAnyPackage(
                        modules.stream().map(ModuleDirectionTest::packagesOf).toArray(String[]::new))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packages)
                .allowEmptyShould(true)
                .check(CLASSES);
    }

    private static Stream<String> reachableFrom(String module) {
        return Stream.concat(Stream.of(module), USES.get(module).stream().flatMap(ModuleDirectionTest::reachableFrom));
    }

    private static String packagesOf(String module) {
        return "org.trixel." + module + "..";
    }

    private static String moduleOf(JavaClass type) {
        return type.getName().split("\\.")[2];
    }
}

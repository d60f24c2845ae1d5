package org.trixel.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.architecture.Project.CLASSES;
import static org.trixel.architecture.Project.MODULES;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Maps;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The direction of dependencies: between the five folders, between modules, and towards some libraries. */
class ModuleDirectionTest {
    /** The folders whose modules a folder's modules may depend on. */
    private static final ImmutableSetMultimap<String, String> FOLDER_USES =
            ImmutableSetMultimap.<String, String>builder()
                    .putAll("core", "core")
                    .putAll("server", "core", "server")
                    .putAll("clients", "core", "clients")
                    .putAll("tools", "core", "server", "clients", "tools")
                    .putAll("testing", "core", "server", "clients", "tools", "testing")
                    .build();

    /** The helpers that a folder's tests may use as well. The catalog's would bring a server's code with it. */
    private static final ImmutableSetMultimap<String, String> TEST_HELPERS =
            ImmutableSetMultimap.<String, String>builder()
                    .putAll("core", "testing/support", "testing/fixtures")
                    .putAll("clients", "testing/support", "testing/fixtures")
                    .putAll("server", "testing/support", "testing/fixtures", "testing/catalog")
                    .putAll("tools", "testing/support", "testing/fixtures", "testing/catalog")
                    .build();

    /** A module uses only those named for it here, and the modules that they may use. */
    private static final Map<String, List<String>> MODULE_USES = Map.ofEntries(
            Map.entry("core/mesh", List.of()),
            Map.entry("core/model", List.of("core/mesh")),
            Map.entry("core/job", List.of("core/model")),
            Map.entry("core/piece", List.of("core/model")),
            Map.entry("core/compute", List.of("core/job", "core/piece")),
            Map.entry("core/protocol", List.of("core/model")),
            Map.entry("core/ingest", List.of("core/protocol", "core/piece")),
            Map.entry("server/catalog", List.of("core/protocol")),
            Map.entry("server/disk", List.of("core/piece")),
            Map.entry("server/node", List.of("server/catalog", "server/disk", "core/compute", "core/ingest")),
            Map.entry("server/http", List.of("server/node")),
            Map.entry("clients/java", List.of("core/ingest")),
            Map.entry("clients/formats", List.of("core/model")),
            Map.entry("tools/synthetic", List.of("core/model")),
            Map.entry("tools/cluster", List.of("server/http", "clients/java")),
            Map.entry("tools/cli", List.of("tools/cluster", "tools/synthetic", "clients/formats")),
            Map.entry("testing/catalog", List.of("server/catalog")),
            Map.entry("testing/bench", List.of("tools/cli", "testing/catalog")));

    private static final Map<String, MavenModule> BY_ARTIFACT = Maps.uniqueIndex(MODULES, MavenModule::artifact);

    /** Main code compiles against what its pom names, so this holds for the classes too. */
    @Test
    void mainCodeDependsOnlyOnTheFoldersBelowIt() {
        for (MavenModule module : MODULES) {
            assertThat(modules(module.uses()))
                    .as("what %s depends on", module)
                    .allMatch(used -> FOLDER_USES.containsEntry(module.folder(), used.folder()));
        }
    }

    @Test
    void testsAddOnlyTheirHelpersToThat() {
        for (MavenModule module : MODULES) {
            assertThat(modules(module.usesInTests()))
                    .as("what the tests of %s depend on", module)
                    .allMatch(used -> FOLDER_USES.containsEntry(module.folder(), used.folder())
                            || TEST_HELPERS.containsEntry(module.folder(), used.path()));
        }
    }

    @Test
    void everyClassBelongsToAModule() {
        assertThat(CLASSES.stream().map(ModuleDirectionTest::moduleOf).distinct())
                .containsExactlyInAnyOrderElementsOf(MODULE_USES.keySet());
    }

    @Test
    void theRulesAndTheCoverageReportSeeEveryModuleOfTheProduct() {
        assertThat(MODULE_USES.keySet())
                .containsAll(MODULES.stream()
                        .filter(module -> !module.folder().equals("testing"))
                        .map(MavenModule::path)
                        .toList());
        assertThat(modules(
                        requireNonNull(BY_ARTIFACT.get("trixel-architecture")).uses()))
                .extracting(MavenModule::path)
                .containsExactlyInAnyOrderElementsOf(MODULE_USES.keySet());
    }

    @Test
    void modulesUseOnlyThoseBelowThem() {
        Map<JavaClass, String> homes = Maps.toMap(CLASSES, ModuleDirectionTest::moduleOf);
        Map<String, Set<String>> allowed = Maps.toMap(MODULE_USES.keySet(), ModuleDirectionTest::reachableFrom);
        homes.forEach((type, module) -> assertThat(type.getDirectDependenciesFromSelf().stream()
                        .filter(use -> !requireNonNull(allowed.get(module))
                                .contains(
                                        homes.getOrDefault(use.getTargetClass().getBaseComponentType(), module)))
                        .map(Dependency::getDescription))
                .as("uses of modules that %s may not use", module)
                .isEmpty());
    }

    @Test
    void fileFormatsStopAtTheDoor() {
        keepOut(reachableFrom("tools/cluster")::contains, "ucar..", "io.jhdf..", "dev.zarr..");
    }

    @Test
    void onlyTheCatalogKnowsRatis() {
        keepOut(module -> !module.equals("server/catalog"), "org.apache.ratis..");
    }

    private static void keepOut(Predicate<String> modules, String... packages) {
        noClasses()
                .that(describe("are in those modules", type -> modules.test(moduleOf(type))))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packages)
                .check(CLASSES);
    }

    private static Set<String> reachableFrom(String module) {
        Stream<String> below =
                requireNonNull(MODULE_USES.get(module)).stream().flatMap(used -> reachableFrom(used).stream());
        return Stream.concat(Stream.of(module), below).collect(Collectors.toSet());
    }

    private static List<MavenModule> modules(List<String> artifacts) {
        return artifacts.stream()
                .map(artifact -> requireNonNull(BY_ARTIFACT.get(artifact), artifact))
                .toList();
    }

    private static String moduleOf(JavaClass type) {
        return Project.moduleOf(type).path();
    }
}

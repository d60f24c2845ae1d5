package org.trixel.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Path;
import java.util.List;

/** The whole project as the rules see it: its modules, and the compiled classes of their main code. */
final class Project {
    /** Maven runs a module's tests in the module's folder. */
    static final Path ROOT = Path.of("..", "..").toAbsolutePath().normalize();

    static final List<MavenModule> MODULES = MavenModule.allBelow(ROOT);

    /** The product, the benchmarks and their in-memory catalog, generated classes included. */
    static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("org.trixel");

    private Project() {}

    /** Finds the module by the place of the class file, which is in a jar or a folder under its {@code target}. */
    static MavenModule moduleOf(JavaClass type) {
        String file = type.getSource().orElseThrow().getUri().toString();
        return MODULES.stream()
                .filter(module -> file.contains("/" + module.path() + "/target/"))
                .findFirst()
                .orElseThrow(() -> new AssertionError(file + " is not in a module of this checkout. Build with -am."));
    }
}

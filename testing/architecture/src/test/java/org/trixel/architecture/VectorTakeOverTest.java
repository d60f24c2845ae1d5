package org.trixel.architecture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.piece.simd.VectorKernels;
import org.trixel.piece.simd.VectorUse;

/**
 * Every set of vector loops takes over in a JVM with a node's options. That fails if a new JDK refuses to load the
 * Vector API, or if its JIT no longer turns a loop into vector instructions. Answers would show neither.
 */
class VectorTakeOverTest {
    private static final Path SCRIPTS = Path.of("..", "..", "scripts");
    private static final List<String> NODE_OPTIONS = List.of(
            "@" + SCRIPTS.resolve("jvm.options"),
            "@" + SCRIPTS.resolve("node.options"),
            "-XX:CompilerDirectivesFile=" + SCRIPTS.resolve("node-directives.json"));

    /** It takes some seconds. A warm-up gives up by itself after about four minutes. */
    private static final int MAX_MINUTES = 10;

    @TempDir
    Path folder;

    @Test
    void everySetOfVectorLoopsTakesOverOnASuitableProcessor() throws IOException, InterruptedException {
        assumeTrue(isSuitable(processorFlags()), "Needs Linux, and AVX2 alone or the AVX-512 of Ice Lake or Zen 4");
        List<String> kernels = kernelFields();
        assertThat(kernels).hasSizeGreaterThanOrEqualTo(10);

        String output = run(NODE_OPTIONS, TakeOver.class, kernels);

        assertThat(output).contains("Finally: IN_USE").containsOnlyOnce("Vector loops have begun to take over");
    }

    @Test
    void withoutTheVectorApiTheScalarLoopsServeAndTheLogSaysWhy() throws IOException, InterruptedException {
        // Without a node's options, the JDK refuses the call that loads the module.
        String output = run(List.of(), TakeOver.class, kernelFields());

        assertThat(output).contains("Finally: UNAVAILABLE").containsOnlyOnce("the Vector API cannot be loaded");
    }

    /** Kernels are made in the static initialiser of their vector loops' superclass, where that could deadlock. */
    @Test
    void evenForcedVectorLoopsAreNotMadeWithTheirKernels() throws IOException, InterruptedException {
        assertThat(run(List.of("-Dtrixel.vectors=always"), Construction.class, List.of()))
                .contains("Constructed");
    }

    /** The loops that compress bytes or count bits need the later parts of AVX-512, if the JIT uses it at all. */
    private static boolean isSuitable(List<String> flags) {
        return flags.containsAll(List.of("avx2", "bmi2", "fma"))
                && (!flags.contains("avx512f") || flags.containsAll(List.of("avx512_vbmi2", "avx512_vpopcntdq")));
    }

    private static List<String> processorFlags() throws IOException {
        Path info = Path.of("/proc/cpuinfo");
        List<String> lines = Files.exists(info) ? Files.readAllLines(info) : List.of();
        return lines.stream()
                .filter(line -> line.startsWith("flags"))
                .findFirst()
                .map(Splitter.on(' ')::splitToList)
                .orElse(List.of());
    }

    private static List<String> kernelFields() {
        return new ClassFileImporter()
                        .withImportOption(new ImportOption.DoNotIncludeTests())
                        .importPackages("org.trixel.piece", "org.trixel.compute")
                        .stream()
                        .flatMap(type -> type.getFields().stream())
                        .filter(field -> field.getRawType().isEquivalentTo(VectorKernels.class))
                        .map(field -> field.getFullName())
                        .toList();
    }

    private String run(List<String> options, Class<?> main, List<String> arguments)
            throws IOException, InterruptedException {
        List<String> java = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"));
        Path output = folder.resolve("output");
        Process process = new ProcessBuilder(Stream.of(java, options, List.of(main.getName()), arguments)
                        .flatMap(List::stream)
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            boolean hasEnded = process.waitFor(MAX_MINUTES, TimeUnit.MINUTES);
            assertThat(hasEnded).as(Files.readString(output)).isTrue();
            return Files.readString(output);
        } finally {
            process.destroyForcibly();
        }
    }

    /** Uses the kernels in the named static fields, until all have taken over or a warm-up has failed. */
    static final class TakeOver {
        private record Waiting(String name, VectorKernels<?> kernels, Object scalar) {}

        private TakeOver() {}

        static void main(String[] fields) throws ReflectiveOperationException, InterruptedException {
            List<Waiting> waiting = new ArrayList<>();
            for (String name : fields) {
                int dot = name.lastIndexOf('.');
                Field field = Class.forName(name.substring(0, dot)).getDeclaredField(name.substring(dot + 1));
                field.setAccessible(true);
                VectorKernels<?> kernels = (VectorKernels<?>) field.get(null);
                waiting.add(new Waiting(name, kernels, kernels.best()));
            }
            VectorUse use;
            do {
                for (int uses = 0; uses < 1_000; uses++) {
                    waiting.removeIf(each -> !each.kernels().best().equals(each.scalar()));
                }
                Thread.sleep(20);
                use = VectorKernels.use();
            } while (use != VectorUse.UNAVAILABLE
                    && use != VectorUse.PARTLY_IN_USE
                    && (use != VectorUse.IN_USE || !waiting.isEmpty()));
            System.out.println("Finally: " + use + ", with these still scalar: "
                    + waiting.stream().map(Waiting::name).toList());
        }
    }

    static final class Construction {
        private Construction() {}

        static void main() {
            var _ = new VectorKernels<String>(
                    "scalar",
                    () -> {
                        throw new AssertionError("The vector loops were made too early");
                    },
                    _ -> () -> {});
            System.out.println("Constructed");
        }
    }
}

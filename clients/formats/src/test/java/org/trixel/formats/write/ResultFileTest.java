package org.trixel.formats.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.zarr.zarrjava.v3.Array;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultTable;
import org.trixel.model.time.Calendar;
import ucar.nc2.NetcdfFile;

class ResultFileTest {
    private static final List<ResultLayout.Entry> ENTRIES = List.of(
            new ResultLayout.Entry("mean", "mean(x.y)", "K", false, Double.NaN),
            new ResultLayout.Entry("n", "count(x.y)", "", true, 0));
    private static final ResultAxis DAYS = new ResultAxis.Time(
            Calendar.DAY_360,
            new long[] {-Calendar.DAY_MILLIS, 0, 59 * Calendar.DAY_MILLIS},
            OptionalLong.of(60 * Calendar.DAY_MILLIS));

    private static final String PRLIMIT = "/usr/bin/prlimit";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"out.nc", "out.zarr", "out.csv"})
    void blocksMayComeInAnyOrderAndTwice(String name) throws Exception {
        // More than one slab, and neither slabs nor blocks end with a row.
        double[][] values = randomValues(3 * 701 * 800);
        Random random = new Random(1);
        List<ResultBlock> blocks = new ArrayList<>();
        for (int copy = 0; copy < 2; copy++) {
            for (int first = 0, end; first < values[0].length; first = end) {
                end = Math.min(values[0].length, first + 1 + random.nextInt(200_000));
                blocks.add(block(values, first, end));
            }
        }
        Collections.shuffle(blocks, random);

        Path path = write(
                name,
                List.of(
                        DAYS,
                        new ResultAxis.Latitude(new double[701], 1),
                        new ResultAxis.Longitude(new double[800], 0)),
                blocks);

        assertThat(Arrays.mismatch(read(path, "mean"), values[0])).isEqualTo(-1);
        assertThat(Arrays.mismatch(read(path, "n"), values[1])).isEqualTo(-1);
        assertThat(folder.toFile().list()).containsExactly(name);
    }

    @Test
    void aZarrChunkWaitsForNoOther() throws Exception {
        int day = 300 * 400;
        double[][] values = randomValues(3 * day);
        Path path = folder.resolve("out.zarr");
        try (ResultFile file = ResultFile.create(path, 2 * day * Double.BYTES + 1000)) {
            file.begin(new ResultLayout(mapsOf(300, 400), ENTRIES, "", 1));
            for (int half = 5; half >= 0; half--) {
                file.accept(block(values, half * day / 2, (half + 1) * day / 2));
                assertThat(folder.toFile().listFiles()[0].list()).containsExactly("result");
            }
            file.finish();
        }
        assertThat(Arrays.mismatch(read(path, "mean"), values[0])).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"out.nc", "out.zarr"})
    void emptyGroupsThatAreNotWrittenReadAsEmpty(String name) throws Exception {
        double[][] values = new double[2][3 * 300 * 400];
        Arrays.fill(values[0], Double.NaN);
        values[0][200_000] = 0.5;
        values[1][200_000] = -0.0;

        Path path = write(name, mapsOf(300, 400), List.of(block(values, 0, values[0].length)));

        assertThat(Arrays.mismatch(read(path, "mean"), values[0])).isEqualTo(-1);
        assertThat(Arrays.mismatch(read(path, "n"), values[1])).isEqualTo(-1);
    }

    private static List<ResultAxis> mapsOf(int rows, int columns) {
        return List.of(
                DAYS, new ResultAxis.Latitude(new double[rows], 1), new ResultAxis.Longitude(new double[columns], 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"out.nc", "out.zarr", "out.csv"})
    void aResultMayHaveNoAxes(String name) throws Exception {
        Path path = write(name, List.of(), List.of(new ResultBlock.Dense(0, new double[][] {{0.1}, {5e9}})));
        assertThat(read(path, "mean")).containsExactly(0.1);
        assertThat(read(path, "n")).containsExactly(5e9);
    }

    @ParameterizedTest
    @ValueSource(strings = {"out.nc", "out.zarr", "out.csv"})
    void trixelsOfAllBlocksMakeTheAxis(String name) throws Exception {
        long low = (8L << 40) + 1;
        long high = (16L << 40) - 1;
        ResultBlock first = new ResultBlock.Sparse(
                new int[] {2, 0, 2}, new long[] {high, high, low}, new double[][] {{1, 2, 3}, {4, 5, 6}});
        ResultBlock repeat = new ResultBlock.Sparse(new int[] {2}, new long[] {low}, new double[][] {{3}, {6}});

        Path path = write(name, List.of(DAYS, new ResultAxis.Trixels(20)), List.of(repeat, first));

        assertThat(read(path, "n")).containsExactly(0, 5, 0, 0, 6, 4);
        assertThat(read(path, "mean")).containsExactly(Double.NaN, 2, Double.NaN, Double.NaN, 3, 1);
        assertThat(read(path, "trixel")).startsWith((double) low, (double) high);
    }

    @ParameterizedTest
    @ValueSource(strings = {"out.nc", "out.zarr", "out.csv"})
    void aResultByTrixelMayBeEmpty(String name) throws Exception {
        assertThat(read(write(name, List.of(new ResultAxis.Trixels(3)), List.of()), "n"))
                .containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"out.nc", "out.zarr", "out.csv"})
    void onlyAWholeResultReplacesAnother(String name) throws Exception {
        Path path =
                write(name, List.of(DAYS), List.of(new ResultBlock.Dense(0, new double[][] {{1, 2, 3}, {1, 1, 1}})));

        assertThatThrownBy(() ->
                        write(name, List.of(DAYS), List.of(block(randomValues(3), 0, 1), block(randomValues(3), 2, 3))))
                .hasMessageContaining("never came");
        assertThat(read(path, "mean")).containsExactly(1, 2, 3);

        write(name, List.of(), List.of(new ResultBlock.Dense(0, new double[][] {{7}, {1}})));
        assertThat(read(path, "mean")).containsExactly(7);
        assertThat(folder.toFile().list()).containsExactly(name);
    }

    /** A command that is killed leaves what another would see at that instant. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aZarrStoreIsNeverAbsentWhileItIsReplaced() throws Exception {
        List<ResultBlock> blocks = List.of(new ResultBlock.Dense(0, new double[][] {{7}, {1}}));
        write("out.zarr", List.of(), blocks);
        try (WatchService watcher = folder.getFileSystem().newWatchService()) {
            WatchKey created = folder.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
            write("out.zarr", List.of(), blocks);
            List<String> names = new ArrayList<>();
            while (!names.contains("out.zarr")) {
                watcher.take().pollEvents().forEach(event -> names.add(String.valueOf(event.context())));
                created.reset();
            }
            assertThat(names).noneMatch(name -> name.contains("previous"));
        }
    }

    /** Writes a result again and again, while no file may pass a length that grows. Like a full disk, that cuts a write short. */
    static final class CrampedWriter {
        public static void main(String[] arguments) throws Exception {
            ResultFileTest test = new ResultFileTest();
            test.folder = Path.of(arguments[0]);
            String name = arguments[1];
            List<ResultAxis> axes = List.of(DAYS, new ResultAxis.Latitude(new double[400], 1));
            double[][] values = randomValues(1200);
            Path path = test.write(name, axes, List.of(block(values, 0, 1200)));
            int failures = 0;
            for (int limit = 0; limit < 50_000; limit += 97 + limit / 8) {
                limitFiles(Integer.toString(limit));
                try {
                    test.write(name, axes, List.of(block(values, 600, 1200), block(values, 0, 600)));
                } catch (TrixelException e) {
                    assertThat(e.code()).isEqualTo(ErrorCode.IO_FAILURE);
                    failures++;
                } finally {
                    limitFiles("unlimited");
                }
                assertThat(Arrays.mismatch(read(path, "mean"), values[0]))
                        .as("at %d", limit)
                        .isEqualTo(-1);
                assertThat(test.folder.toFile().list()).containsExactly(name);
            }
            assertThat(failures).isPositive();
        }

        private static void limitFiles(String bytes) throws Exception {
            String self = "--pid=" + ProcessHandle.current().pid();
            assertThat(new ProcessBuilder(PRLIMIT, self, "--fsize=" + bytes + ":")
                            .start()
                            .waitFor())
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"out.nc", "out.zarr", "out.csv"})
    void aDiskThatFillsAtAnyByteLeavesTheEarlierResult(String name) throws Exception {
        assumeTrue(Files.isExecutable(Path.of(PRLIMIT)), "needs prlimit");
        Process writer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CrampedWriter.class.getName(),
                        folder.toString(),
                        name)
                .redirectErrorStream(true)
                .start();
        String output = new String(writer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(writer.waitFor()).as(output).isZero();
    }

    @Test
    void aLargeNetcdfIsStoredAsRecords() throws Exception {
        for (ResultAxis first : List.of(DAYS, new ResultAxis.Latitude(new double[] {-24, 0, 1416}, 1))) {
            List<ResultAxis> axes = List.of(first, new ResultAxis.Regions(List.of("Zürich", "", "x"), "00"));
            ResultTable table = new ResultTable(
                    new ResultLayout(axes, ENTRIES, "", 1),
                    axes.stream().map(ResultDimension::of).toList());
            double[][] values = randomValues(9);
            Path path = folder.resolve("records.nc");
            try (NetcdfWriter writer = NetcdfWriter.open(path, table, 8)) {
                writer.append(block(values, 0, 4).values(), 0);
                writer.append(values, 4);
                writer.finish();
            }
            assertThat(Arrays.mismatch(read(path, "mean"), values[0])).isEqualTo(-1);
            assertThat(read(path, "n")).isEqualTo(values[1]);
            assertThat(read(path, table.dimensions().getFirst().name())).containsExactly(-24, 0, 1416);
            if (first.equals(DAYS)) {
                assertThat(read(path, "time_bnds")).containsExactly(-24, 0, 0, 1416, 1416, 1440);
            }
        }
    }

    @Test
    void netcdfSaysHowItWasMade() throws Exception {
        NetcdfFile file = NetcdfFile.open(write("out.nc", List.of(DAYS), List.of(block(randomValues(3), 0, 3)))
                .toString());
        assertThat(file.findGlobalAttribute("job").getStringValue()).isEqualTo("from: x # é");
        assertThat(file.findGlobalAttribute("snapshot").getNumericValue()).isEqualTo(17);
        assertThat(file.getRootGroup()
                        .findVariable("time")
                        .findAttribute("calendar")
                        .getStringValue())
                .isEqualTo("360_day");
        file.close();
    }

    @Test
    void aVersionFromAfterARecoveryKeepsAllItsDigits() throws Exception {
        long snapshot = 179_923_635_312_301L;
        for (String name : List.of("out.nc", "out.zarr")) {
            try (ResultFile file = ResultFile.create(folder.resolve(name))) {
                file.begin(new ResultLayout(List.of(DAYS), ENTRIES, "", snapshot));
                file.accept(block(randomValues(3), 0, 3));
                file.finish();
            }
        }
        NetcdfFile file = NetcdfFile.open(folder.resolve("out.nc").toString());
        assertThat(file.findGlobalAttribute("snapshot").getNumericValue().longValue())
                .isEqualTo(snapshot);
        file.close();
        assertThat(folder.resolve("out.zarr/zarr.json")).content().contains(Long.toString(snapshot));
    }

    @Test
    void noEntryIsTakenForTheCoordinateOfTheCharactersOfNames() throws Exception {
        List<ResultLayout.Entry> entries = Stream.of("region_name_length", "region_name_length_")
                .map(name -> new ResultLayout.Entry(name, "count(x.y)", "", true, 0))
                .toList();
        Path path = folder.resolve("out.nc");
        try (ResultFile file = ResultFile.create(path)) {
            file.begin(new ResultLayout(List.of(new ResultAxis.Regions(List.of("ab", "c"), "00")), entries, "", 1));
            file.accept(new ResultBlock.Dense(0, new double[][] {{1, 2}, {3, 4}}));
            file.finish();
        }
        assertThat(read(path, "region_name_length")).containsExactly(1, 2);
        NetcdfFile file = NetcdfFile.open(path.toString());
        List<String> dimensions =
                file.getDimensions().stream().map(each -> each.getShortName()).toList();
        file.close();
        assertThat(dimensions).hasSize(2).doesNotContain("region_name_length", "region_name_length_");
    }

    @Test
    void csvSpellsOutTimesAndRegions() throws Exception {
        Path path = write(
                "out.csv",
                List.of(DAYS, new ResultAxis.Regions(List.of("a, \"b\""), "00")),
                List.of(new ResultBlock.Dense(0, new double[][] {{0.5, Double.NaN, 1e-7}, {2, 0, 1}})));
        assertThat(path).hasContent("""
                time,region,region_name,mean,n
                1969-12-30T00:00:00,0,"a, ""b\""",0.5,2
                1970-01-01T00:00:00,0,"a, ""b\""",NaN,0
                1970-02-30T00:00:00,0,"a, ""b\""",1.0E-7,1
                """);
    }

    @Test
    void badDestinationsAreRefusedAtOnce() throws Exception {
        Files.writeString(Files.createDirectory(folder.resolve("photos.zarr")).resolve("cat.jpg"), "precious");
        Files.createDirectory(folder.resolve("folder.nc"));
        for (String name : List.of("photos.zarr", "folder.nc", "out.txt", "out", "absent/out.nc")) {
            assertThatThrownBy(() -> ResultFile.create(folder.resolve(name)))
                    .as(name)
                    .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_ARGUMENT);
        }
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("photos.zarr", "folder.nc");
        assertThat(folder.resolve("photos.zarr/cat.jpg")).hasContent("precious");
    }

    private Path write(String name, List<ResultAxis> axes, List<ResultBlock> blocks) {
        Path path = folder.resolve(name);
        try (ResultFile file = ResultFile.create(path, 4 << 20)) {
            file.begin(new ResultLayout(axes, ENTRIES, "from: x # é", 17));
            blocks.forEach(file::accept);
            file.finish();
        }
        return path;
    }

    private static ResultBlock block(double[][] values, int first, int end) {
        return new ResultBlock.Dense(
                first,
                Stream.of(values)
                        .map(entry -> Arrays.copyOfRange(entry, first, end))
                        .toArray(double[][]::new));
    }

    private static double[][] randomValues(int groups) {
        double[] anyBits = new Random(groups)
                .longs(groups)
                .mapToDouble(Double::longBitsToDouble)
                .toArray();
        Arrays.setAll(anyBits, group -> Double.isFinite(anyBits[group]) ? anyBits[group] : Double.NaN);
        return new double[][] {
            anyBits, IntStream.range(0, groups).asDoubleStream().toArray()
        };
    }

    private static double[] read(Path path, String variable) throws Exception {
        return switch (ResultFormat.of(path)) {
            case NETCDF -> {
                NetcdfFile file = NetcdfFile.open(path.toString());
                double[] values = (double[])
                        file.getRootGroup().findVariable(variable).read().get1DJavaArray(double.class);
                file.close();
                yield values;
            }
            case ZARR -> (double[]) Array.open(path.resolve(variable)).read().get1DJavaArray(double.class);
            case CSV -> {
                List<String> lines = Files.readAllLines(path);
                int column = List.of(lines.getFirst().split(",")).indexOf(variable);
                yield lines.stream()
                        .skip(1)
                        .mapToDouble(line -> Double.parseDouble(line.split(",")[column]))
                        .toArray();
            }
        };
    }
}

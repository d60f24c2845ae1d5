package org.trixel.bench.command;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.bench.check.AnswerChecker;
import org.trixel.bench.check.CheckVerdict;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.query.QueryKind;
import org.trixel.bench.run.MainJob;
import org.trixel.bench.run.MixDriver;
import org.trixel.bench.run.MixReport;
import org.trixel.bench.run.MixSpec;
import org.trixel.bench.run.PointSeries;
import org.trixel.bench.run.TimedRequest;
import org.trixel.bench.setup.ClientPool;
import org.trixel.bench.setup.DriverPart;
import org.trixel.bench.setup.ScratchCluster;
import org.trixel.cli.ExternalCommand;
import org.trixel.cli.federation.ClusterOptions;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.link.WanSpec;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code trixel bench}: loads the synthetic archive, times the main job alone, runs the mixed workload, and checks the
 * answers. The other benchmarks are its subcommands.
 */
@Command(
        name = "bench",
        sortOptions = false,
        subcommands = {
            TailCommand.class,
            OverloadCommand.class,
            SkewCommand.class,
            CompactionBenchCommand.class,
            CatalogBenchCommand.class,
            GrowthBenchCommand.class
        },
        description = {
            ExternalCommand.BENCH_SUMMARY,
            "It uses the federation in TRIXEL_URL, or else starts and stops a local one.",
            "`bench peers` compares Trixel with xarray, Dask, DuckDB and Spark; it has its own --help."
        })
final class BenchCommand extends StagedCommand {
    private static final List<String> STEPS = List.of("load", "main", "point", "mix");
    private static final int WARM_UPS = 3;
    private static final WanSpec THREE_SITES = new WanSpec(List.of(40.0, 80.0, 120.0), 1000);
    private static final WanSpec OTHER_SITES = new WanSpec(List.of(80.0), 1000);

    @Parameters(paramLabel = "STEP", description = "Any of load, main, point and mix (default: all but point).")
    List<String> steps = List.of("load", "main", "mix");

    @Option(names = "--cores", paramLabel = "N", description = "The federation's (default: this machine's).")
    int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "--part", paramLabel = "I/N", description = "Does the I-th of N drivers' share of load and mix.")
    String part = "1/1";

    @Option(names = "--atomic", description = "Loads a part's days of a dataset in one ingest, and not day by day.")
    boolean atomic;

    @Option(
            names = "--only",
            paramLabel = "DATASET",
            split = ",",
            description = "Loads only these, such as rain,cloud.")
    List<String> only = List.of();

    @Option(names = "--repeats", paramLabel = "N", description = "Timed runs of the main job, or points (default: 5).")
    int repeats = 5;

    @Option(names = "--cold", description = "Times the main job's first runs, and not those after three others.")
    boolean cold;

    @Option(names = "--warm-up", paramLabel = "T", description = "Of the mix, untimed (default: 30s).")
    Duration warmUp = Duration.ofSeconds(30);

    @Option(names = "--duration", paramLabel = "T", description = "Of the mix, timed (default: 120s).")
    Duration duration = Duration.ofSeconds(120);

    @Option(names = "--large-jobs", paramLabel = "N", description = "In flight in the mix (default: 150).")
    int largeJobs = 150;

    @Option(names = "--no-ingests", description = "Leaves the mix's writes to another client, such as chaos's.")
    boolean noIngests;

    @Option(
            names = "--without",
            paramLabel = "KIND",
            split = ",",
            description = "Leaves these kinds of job out of the mix: ${COMPLETION-CANDIDATES}.")
    Set<QueryKind> without = Set.of();

    @Option(names = "--reuse", description = "Lets jobs use and leave summaries. Without it, they scan every cell.")
    boolean reuse;

    @Option(names = "--archives", paramLabel = "N", description = "Sets of datasets, for load and mix (default: 1).")
    int archives = 1;

    @Option(names = "--checks", paramLabel = "N", description = "Jobs to compare with the reference (default: 35).")
    int checks = 35;

    @Option(names = "--timeout", paramLabel = "T", description = "How long to wait without progress (default: 60s).")
    Duration timeout = Duration.ofSeconds(60);

    @Option(names = "--output", paramLabel = "DIR", description = "For the log of jobs (default: bench-output).")
    Path output = Path.of("bench-output");

    @Mixin
    ArchiveOptions data;

    @Mixin
    ClusterOptions shape;

    /**
     * What was not run is null.
     *
     * @param shareReused of the cells of all jobs, untimed ones included; null unless they might reuse
     */
    record Figures(
            int cores,
            @Nullable Double shareReused,
            ArchiveSpec archive,
            List<ArchiveLoader.Report> load,
            MainJob.@Nullable Report main,
            PointSeries.@Nullable Report point,
            @Nullable MixReport mix,
            @Nullable CheckVerdict check) {
        boolean wentWell() {
            return (mix == null || mix.failures().isEmpty())
                    && (check == null || check.wrong().isEmpty());
        }

        String describe() {
            return Stream.of(
                            Stream.of("On %s, with %s of data:"
                                    .formatted(
                                            HumanFormat.count(cores, "core"),
                                            HumanFormat.count(archive.days(), "day"))),
                            load.stream().map(BenchReportText::of),
                            Stream.ofNullable(shareReused).map(BenchReportText::ofReuse),
                            Stream.ofNullable(main).map(BenchReportText::of),
                            Stream.ofNullable(point).map(BenchReportText::of),
                            Stream.ofNullable(mix).map(BenchReportText::of),
                            Stream.ofNullable(check).map(BenchReportText::of))
                    .flatMap(Function.identity())
                    .collect(Collectors.joining("\n"));
        }
    }

    @Override
    boolean perform() throws IOException {
        checkOptions();
        SyntheticArchive archive = data.archive();
        DriverPart share = DriverPart.parse(part);
        Files.createDirectories(output);
        if (!System.getenv().getOrDefault("TRIXEL_URL", "").isBlank()) {
            terminal().note("Using the federation in TRIXEL_URL, taken to have %d cores (--cores).".formatted(cores));
            return measure(System.getenv(), archive, share, steps);
        }
        ClusterSpec spec = steps.contains("mix") ? withOwnCores(withLinks(shape), cores) : withLinks(shape);
        try (ScratchCluster scratch = stage("Starting a local federation", () -> new ScratchCluster(output, spec))) {
            List<String> withLoad =
                    Stream.concat(Stream.of("load"), steps.stream()).toList();
            return measure(scratch.cluster().environment(scratch.cluster().nodes()), archive, share, withLoad);
        }
    }

    static ClusterSpec withLinks(ClusterOptions shape) {
        WanSpec links = shape.applyTo(ClusterSpec.DEFAULT).sites() == 3 ? THREE_SITES : OTHER_SITES;
        return shape.applyTo(ClusterSpec.DEFAULT.withWan(links));
    }

    /** The mix keeps every site busy. Nodes that shared cores would leave it to the system to say which job runs. */
    static ClusterSpec withOwnCores(ClusterSpec spec, int cores) {
        return spec.processors() > 0
                ? spec
                : spec.withProcessors(Math.max(1, Math.round((float) cores / spec.sites() / spec.nodesPerSite())));
    }

    private void checkOptions() {
        if (!STEPS.containsAll(steps)) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "The steps are %s, not %s.", STEPS, steps);
        }
        if (cores < 1
                || archives < 1
                || repeats < 1
                || checks < 1
                || largeJobs < 0
                || duration.isZero()
                || timeout.isZero()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "--cores, --archives, --repeats, --checks, --duration and --timeout must be above 0, and --large-jobs 0 or more.");
        }
    }

    private boolean measure(
            Map<String, String> environment, SyntheticArchive archive, DriverPart share, List<String> wanted)
            throws IOException {
        try (ClientPool clients = new ClientPool(environment, timeout, share)) {
            List<JobAnswer> answers = new ArrayList<>();
            List<ArchiveLoader.Report> load = wanted.contains("load") ? load(share, clients) : List.of();
            MainJob.Report main = wanted.contains("main") ? main(archive, clients, answers) : null;
            PointSeries.Report point = wanted.contains("point") ? point(archive, clients, answers) : null;
            MixReport mix = wanted.contains("mix") ? mix(archive, share, clients, answers) : null;
            CheckVerdict verdict = answers.isEmpty()
                    ? null
                    : stage("Checking", () -> new AnswerChecker(output).check(answers, checks));
            Figures figures = new Figures(
                    cores, reuse ? shareReused(answers) : null, archive.spec(), load, main, point, mix, verdict);
            terminal().answer(figures, figures::describe);
            return figures.wentWell();
        }
    }

    private static double shareReused(List<JobAnswer> answers) {
        long cells = answers.stream()
                .mapToLong(answer -> answer.report().cellsScanned())
                .sum();
        return answers.stream()
                        .mapToDouble(answer -> answer.report().cellsReused())
                        .sum()
                / Math.max(1, cells);
    }

    private List<ArchiveLoader.Report> load(DriverPart share, ClientPool clients) throws IOException {
        ArchiveLoader loader = new ArchiveLoader(share);
        List<ArchiveLoader.Report> reports = new ArrayList<>();
        for (SyntheticProduct product : Iterables.concat(Lists.transform(data.archives(archives), this::toLoad))) {
            TrixelClient client = clients.of(share.number() + reports.size());
            reports.add(stage(
                    "Loading " + product.name(),
                    () -> atomic ? loader.loadAtomically(product, client) : loader.load(product, client)));
        }
        return reports;
    }

    private List<SyntheticProduct> toLoad(SyntheticArchive archive) {
        List<SyntheticProduct> products = archive.products().stream()
                .filter(product -> only.isEmpty()
                        || only.stream().anyMatch(name -> product.name().endsWith("_" + name)))
                .toList();
        if (products.size() < only.size()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "--only takes rain, cloud, temperature, imager and sounder, not %s.", only);
        }
        return products;
    }

    private MainJob.Report main(SyntheticArchive archive, ClientPool clients, List<JobAnswer> answers)
            throws IOException {
        List.of(archive.rain(), archive.cloud()).forEach(product -> ArchiveLoader.checkLoaded(product, clients.of(0)));
        Files.writeString(
                output.resolve("main-job.yaml"), BenchQuery.main(archive).text(reuse));
        MainJob job = new MainJob(archive, reuse);
        MainJob.Report report =
                stage("Running the main job", () -> job.run(clients.of(0), cold ? 0 : WARM_UPS, repeats, cores));
        answers.addAll(job.answers());
        return report;
    }

    private PointSeries.Report point(SyntheticArchive archive, ClientPool clients, List<JobAnswer> answers)
            throws IOException {
        List.of(archive.rain(), archive.cloud()).forEach(product -> ArchiveLoader.checkLoaded(product, clients.of(0)));
        PointSeries series = new PointSeries(archive, reuse);
        PointSeries.Report report = stage("Running series at points", () -> series.run(clients.of(0), repeats));
        answers.addAll(series.answers());
        return report;
    }

    private MixReport mix(SyntheticArchive archive, DriverPart share, ClientPool clients, List<JobAnswer> answers)
            throws IOException {
        archive.products().forEach(product -> ArchiveLoader.checkLoaded(product, clients.of(0)));
        int large = without.containsAll(Set.of(QueryKind.DAILY_MAP, QueryKind.PERIOD_MAP)) ? 0 : largeJobs;
        MixDriver mix = new MixDriver(
                        data.archives(archives),
                        new MixSpec(cores, large, 1, warmUp, duration, share, !noIngests),
                        clients,
                        reuse)
                .without(without);
        MixReport report =
                stage("Running the mix for %d s".formatted(warmUp.plus(duration).toSeconds()), mix::run);
        TimedRequest.writeLog(mix.requests(), output.resolve("jobs-" + share.number() + ".csv"));
        // Checking a long series can take many minutes.
        terminal().note("Not yet checked: " + BenchReportText.of(report));
        mix.requests().forEach(request -> request.answer().ifPresent(answers::add));
        return report;
    }
}

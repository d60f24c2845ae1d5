package org.trixel.bench.catalog;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.trixel.bench.catalog.SmallJobs.Kind;
import org.trixel.model.federation.Federation;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/**
 * Measures the catalog of a large archive, which it builds from metadata alone, without any cells: the catalog's size
 * on disk, the time to plan jobs on it, and the time and heap that a new node needs to catch up.
 *
 * @param folder for the state and the nodes
 * @param keepsState whether to leave the state there, and to use one that is there already
 */
public record CatalogBenchmark(Path folder, long ingests, boolean keepsState) {
    /** At full size that makes 1.6 million leaves, of 1.5 GB each in an archive of 2.4 PB. */
    private static final double SPLITS_AN_INGEST = 0.1;

    /** A day and its slack, at 20 a second, for 3 million ingests. */
    private static final double JOBS_AN_INGEST = 0.62;

    private static final int JOBS_OF_A_KIND = 1000;

    public CatalogReport run(Consumer<String> stages) throws IOException {
        Path catalog = folder.resolve("catalog-" + ingests);
        List<DatasetFeed> feeds = DatasetFeed.all(ingests);
        try (SeededCluster cluster =
                new SeededCluster(Files.createTempDirectory(Files.createDirectories(folder), "cluster-"))) {
            Federation federation = cluster.cluster().federation();
            if (!Files.exists(catalog)) {
                make(catalog, federation, feeds, stages);
            }
            stages.accept("Planning jobs");
            CatalogReport.State state;
            SmallJobs jobs = new SmallJobs(feeds, new Random(2));
            List<CatalogReport.PlanTimes> planning = new ArrayList<>();
            Stopwatch opening = new Stopwatch();
            try (UnreplicatedCatalog opened = new UnreplicatedCatalog(catalog, federation)) {
                double seconds = opening.elapsed().toMillis() / 1e3;
                long splits = opened.view().tileMap().splits().count();
                state = new CatalogReport.State(opened.view().version(), splits, sizeOf(catalog), seconds);
                planning.addAll(plan(new PlanningTimer(opened), jobs));
            }
            stages.accept("Compacting one dataset");
            planning.addAll(planCompacted(catalog, federation, jobs));
            stages.accept("Starting eight voters");
            cluster.startVoters(catalog);
            stages.accept("Starting a new node");
            return new CatalogReport(state, planning, cluster.startNewNode());
        } finally {
            if (!keepsState) {
                deleteIfThere(catalog);
            }
        }
    }

    private void make(Path catalog, Federation federation, List<DatasetFeed> feeds, Consumer<String> stages)
            throws IOException {
        Path unfinished = folder.resolve("unfinished");
        deleteIfThere(unfinished);
        try {
            try (CatalogHistory history =
                    new CatalogHistory(unfinished, federation.members().getFirst(), feeds)) {
                stages.accept("Committing ingests");
                history.begin();
                history.ingestAll();
                stages.accept("Splitting tiles");
                history.split((int) (SPLITS_AN_INGEST * ingests));
                stages.accept("Confirming a day's jobs");
                history.confirmJobs((long) (JOBS_AN_INGEST * ingests));
            }
            Files.move(unfinished, catalog);
        } finally {
            deleteIfThere(unfinished);
        }
    }

    private static List<CatalogReport.PlanTimes> plan(PlanningTimer planning, SmallJobs jobs) {
        // A node's compiler has long been warm. These jobs mostly touch other batches than those that are timed.
        planning.time("", jobs, Kind.MAP, JOBS_OF_A_KIND / 4);
        planning.time("", jobs, Kind.SWATH, JOBS_OF_A_KIND / 4);
        return List.of(
                planning.time("regional map", jobs, Kind.MAP, JOBS_OF_A_KIND),
                planning.time("swath job", jobs, Kind.SWATH, JOBS_OF_A_KIND),
                planning.time("a year's series", jobs, Kind.YEAR_SERIES, JOBS_OF_A_KIND / 20),
                planning.time("whole series", jobs, Kind.WHOLE_SERIES, 1));
    }

    /** On a copy, so that the rest is measured with every ingest still a batch of its own. */
    private List<CatalogReport.PlanTimes> planCompacted(Path catalog, Federation federation, SmallJobs jobs)
            throws IOException {
        Path copy = Files.createTempDirectory(folder, "compacted-");
        try {
            SeededCluster.copyState(catalog, copy);
            try (CatalogHistory history =
                    new CatalogHistory(copy, federation.members().getFirst(), jobs.feeds())) {
                history.compact(jobs.grid());
            }
            try (UnreplicatedCatalog opened = new UnreplicatedCatalog(copy, federation)) {
                PlanningTimer planning = new PlanningTimer(opened);
                // First, since after this one all its batches are cached.
                CatalogReport.PlanTimes whole = planning.time("whole series, compacted", jobs, Kind.WHOLE_SERIES, 1);
                return List.of(
                        whole, planning.time("the same, once cached", jobs, Kind.WHOLE_SERIES, JOBS_OF_A_KIND / 10));
            }
        } finally {
            deleteIfThere(copy);
        }
    }

    private static long sizeOf(Path catalog) throws IOException {
        return MoreFiles.listFiles(catalog.resolve("state")).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static void deleteIfThere(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}

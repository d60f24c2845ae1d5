package org.trixel.node.export;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.trixel.node.export.ExportAdmission.Export;
import org.trixel.node.export.ExportPlan.Source;
import org.trixel.piece.DerivedPiece;
import org.trixel.protocol.v1.Excerpt;

/** Gathers an export's excerpts and hands them on, in rounds that each wait for their memory. Thread-safe. */
record ExcerptRounds(ExcerptExchange exchange, ExportMemory memory) {
    static final int MAX_SOURCES_A_ROUND = 512;
    static final long ROUND_BYTES = 16 << 20;
    private static final long FIRST_ROUND_BYTES = 4 << 20;

    /** A later round has what its client reads in about this time, so that a slow one holds little memory. */
    static final Duration ROUND_TIME = Duration.ofSeconds(1);

    void send(Export export, Iterator<Source> sources, Consumer<Excerpt> client) {
        ExportPlan plan = export.plan();
        Duration timeout = export.timeout();
        // The rest is sent all the same, since no one site need have every piece.
        List<Source> lacking = new ArrayList<>();
        for (long roundBytes = FIRST_ROUND_BYTES; sources.hasNext(); ) {
            List<Source> round = nextRound(sources, roundBytes);
            long bytes = round.stream().mapToLong(ExcerptRounds::maxBytesOf).sum();
            Duration sending =
                    memory.run(export.user(), bytes, timeout, () -> gather(plan, round, timeout, lacking), excerpts -> {
                        for (Excerpt excerpt : excerpts) {
                            export.checkRights().run();
                            client.accept(excerpt);
                        }
                    });
            roundBytes = Math.clamp(bytes * ROUND_TIME.toMillis() / Math.max(1, sending.toMillis()), 1, ROUND_BYTES);
        }
        if (!lacking.isEmpty()) {
            throw exchange.unavailable(plan.dataset(), lacking.getFirst().tile());
        }
    }

    /** @param lacking gains the first source that is needed and missing. After that one, none is waited for. */
    private List<Excerpt> gather(ExportPlan plan, List<Source> round, Duration timeout, List<Source> lacking) {
        List<Excerpt> excerpts = new ArrayList<>();
        exchange.gather(plan, round, lacking.isEmpty() ? timeout : Duration.ZERO, excerpts::add).stream()
                .filter(plan::needs)
                .findFirst()
                .filter(_ -> lacking.isEmpty())
                .ifPresent(lacking::add);
        return excerpts;
    }

    private static List<Source> nextRound(Iterator<Source> sources, long roundBytes) {
        List<Source> round = new ArrayList<>();
        for (long bytes = 0; sources.hasNext() && bytes < roundBytes && round.size() < MAX_SOURCES_A_ROUND; ) {
            round.add(sources.next());
            bytes += maxBytesOf(round.getLast());
        }
        return round;
    }

    private static long maxBytesOf(Source source) {
        return Math.min(source.batch().largestPiece(), DerivedPiece.MAX_BYTES);
    }
}

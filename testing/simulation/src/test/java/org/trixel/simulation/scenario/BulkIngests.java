package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.util.List;
import org.trixel.catalog.v1.Command;

/** Plays {@link Scenario}s in which every step or granule of an ingest is a part, and faults aim at staging and committing. */
public final class BulkIngests {
    private static final List<Command.KindCase> ENTRIES =
            List.of(Command.KindCase.STAGE_PAGE, Command.KindCase.COMMIT_PAGES, Command.KindCase.ADVANCE_PAGES);

    private static final List<String> STEPS = List.of(
            "Ingest",
            "CommitParts",
            "before STAGE_PAGE",
            "after STAGE_PAGE",
            "before COMMIT_PAGES",
            "after COMMIT_PAGES",
            "after ADVANCE_PAGES");

    private BulkIngests() {}

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(
                arguments,
                director -> new Scenario(director, folder, Growth::draw, (nemesis, _) -> {
                            if (director.world().dice().chance(0.5)) {
                                nemesis.strikeAtAnyOf(ENTRIES, STEPS);
                            } else {
                                nemesis.strike();
                            }
                        })
                        .playInParts());
    }
}

package org.trixel.catalog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.trixel.catalog.v1.Command;
import org.trixel.testing.RandomSearch;

/**
 * Structure-aware fuzzing of the catalog's state machine. It mutates valid commands of every kind, and puts them
 * straight into the log, past the checks that a proposing node makes. Each entry is named before it is applied, so the
 * last line of a run that died says which one killed it.
 */
final class LogFuzzer {
    enum Strategy {
        /** Enlarges each two fields of each command together, to find costs that are the product of two sizes. */
        PAIRS,
        /**
         * Piles up random mutations, up to the largest command that the log takes, on the state that earlier ones left.
         */
        HISTORIES
    }

    private static final int PAIR_BYTES = 1 << 19;
    /** For a field within another that is repeated afterwards. */
    private static final int NESTED_PAIR_BYTES = 1 << 11;

    private static final int ENTRIES_A_HISTORY = 100;
    private static final int MAX_COMMAND_BITS = 25;

    private final Path folder;
    private int histories;
    private int accepted;
    private int refused;

    private LogFuzzer(Path folder) {
        this.folder = folder;
    }

    static void main(String[] arguments) {
        LogFuzzer fuzzer = new LogFuzzer(Path.of(arguments[1]));
        switch (Strategy.valueOf(arguments[0])) {
            case PAIRS -> ValidCommands.ALL.keySet().forEach(fuzzer::enlargePairs);
            case HISTORIES -> RandomSearch.seeds(8).forEach(fuzzer::playHistory);
        }
        System.out.printf("%d accepted, %d refused%n", fuzzer.accepted, fuzzer.refused);
        assertThat(Math.min(fuzzer.accepted, fuzzer.refused))
                .as("mutations both harmless and not")
                .isGreaterThan((fuzzer.accepted + fuzzer.refused) / 10);
    }

    private void enlargePairs(String sample) {
        try (ReplicaPair replicas = newHistory()) {
            ValidCommands valid = new ValidCommands(replicas);
            List<Mutation> mutations = Mutation.enlarging(valid.next(sample));
            for (int first = 0; first < mutations.size(); first++) {
                // The list has inner fields first. A mutation that is paired with itself is tried alone.
                for (Mutation outer : mutations.subList(first, mutations.size())) {
                    Mutation inner = mutations.get(first);
                    int innerBytes = inner.isWithin(outer) ? NESTED_PAIR_BYTES : PAIR_BYTES;
                    attack(replicas, sample + ": " + inner + ", " + outer, () -> {
                        Command command = valid.next(sample);
                        return outer.applyTo(
                                inner.equals(outer) ? command : inner.applyTo(command, innerBytes), PAIR_BYTES);
                    });
                }
            }
            valid.clearAway();
        }
    }

    private void playHistory(int seed) {
        Random random = new Random(seed);
        List<String> samples = List.copyOf(ValidCommands.ALL.keySet());
        try (ReplicaPair replicas = newHistory()) {
            ValidCommands valid = new ValidCommands(replicas);
            for (int entry = 0; entry < ENTRIES_A_HISTORY; entry++) {
                // Commits have the most to go wrong, and come first.
                String sample = samples.get(random.nextInt(random.nextBoolean() ? 2 : samples.size()));
                System.out.printf("seed %d, %s:", seed, sample);
                attack(replicas, "", () -> mutate(valid.next(sample), random));
            }
            valid.clearAway();
        }
    }

    private static Command mutate(Command valid, Random random) {
        List<Mutation> possible = new ArrayList<>(Mutation.enlarging(valid));
        possible.addAll(Mutation.corrupting(valid));
        List<Mutation> chosen = random.ints(random.nextInt(4), 0, possible.size())
                .mapToObj(possible::get)
                .toList();
        Command command = valid;
        for (Mutation mutation : chosen) {
            int room = (1 << MAX_COMMAND_BITS) - command.getSerializedSize();
            int size = Math.min(Math.max(0, room), random.nextInt(1 << random.nextInt(MAX_COMMAND_BITS + 2)));
            System.out.printf(" %s by %d,", mutation, size);
            command = mutation.applyTo(command, size);
        }
        return command;
    }

    /** Takes a supplier, so that the command is off the heap by the time it is applied. */
    private void attack(ReplicaPair replicas, String description, Supplier<Command> command) {
        ByteString bytes = command.get().toByteString();
        System.out.println(description);
        if (replicas.apply(bytes).isEmpty()) {
            accepted++;
        } else {
            refused++;
        }
        replicas.checkMaintenanceGoesOn();
    }

    private ReplicaPair newHistory() {
        return new ReplicaPair(folder.resolve("history-" + histories++));
    }
}

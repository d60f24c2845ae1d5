package org.trixel.simulation.probe;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.piece.simd.VectorKernels;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.simulation.scenario.Player;
import org.trixel.simulation.world.World;

/**
 * A probe of the simulation's determinism. It writes to the trace each kind of input that a node's code could take from
 * outside, such as the time, random ids and hash orders. It is rewritten just as that code is.
 */
public final class OutsideInputs {
    /** The kernels' warm-up is due in the second schedule of a JVM. */
    private static final int KERNEL_USES = 3000;

    private static final VectorKernels<String> KERNELS =
            new VectorKernels<>("plain", () -> "vectorised", _ -> () -> {});

    private OutsideInputs() {}

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> takeAll(director.world()));
    }

    private static void takeAll(World world) {
        IntStream.range(0, KERNEL_USES).forEach(_ -> KERNELS.best());
        InterruptibleWaits.sleep(Duration.ofSeconds(1));
        world.note(
                "salted order", Set.of("a", "b", "c", "d", "e", "f", "g", "h").toString());
        world.note("enums' order", new HashSet<>(List.of(DayOfWeek.values())).toString());
        world.note("a message's hash", DeleteRequest.getDefaultInstance().hashCode());
        world.note("an identity hash", System.identityHashCode(new Object()));
        world.note("a random number", ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
        world.note("the date", Instant.now().toString());
        LongSupplier clock = System::nanoTime;
        Supplier<UUID> ids = UUID::randomUUID;
        world.note("by reference", clock.getAsLong(), ids.get().toString());
        world.note("cores in a constant", Constants.CORES);
        ForkJoinTask<Thread> forked = ForkJoinTask.adapt(Thread::currentThread).fork();
        world.check(forked.isDone() && forked.join().isVirtual(), "A forked task left the simulation");
    }

    /** Initialised inside whichever schedule comes first. */
    private static final class Constants {
        static final int CORES = Runtime.getRuntime().availableProcessors();
    }
}

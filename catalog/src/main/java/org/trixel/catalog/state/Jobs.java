package org.trixel.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.trixel.catalog.store.Key;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.protocol.v1.JobRecord;

/** Confirmed jobs. Each is kept for over a day by the log's clock, and then forgotten as later ones arrive. */
final class Jobs {
    /** The day that is promised, and slack for leaders' clocks that jump. */
    static final long KEPT_MILLIS = Duration.ofHours(26).toMillis();

    /** Beyond one for each new job, so that a backlog shrinks without holding up a write. */
    private static final int FORGOTTEN_AT_ONCE = 64;

    private Jobs() {}

    static Optional<JobRecord> named(Store store, String id) {
        return store.get(Table.JOBS.key.and(id), JobRecord.parser());
    }

    /** Leaves out a job whose snapshot does not exist, without harm to those that share its write. */
    static long confirm(Transition transition, Command.Confirm confirm) {
        Head.Builder head = transition.head();
        Set<String> seen = new HashSet<>();
        for (Command.Job job : confirm.getJobsList()) {
            String id = job.getRecord().getId();
            long snapshot = job.getPinned() ? job.getRecord().getSnapshot() : head.getVersion();
            if (snapshot >= 0
                    && snapshot <= head.getVersion()
                    && seen.add(id)
                    && named(transition.store(), id).isEmpty()) {
                transition
                        .changes()
                        .put(
                                Table.JOBS.key.and(id),
                                job.getRecord().toBuilder()
                                        .setSnapshot(snapshot)
                                        .build());
                Key age = Table.JOB_AGES
                        .key
                        .and(head.getClockMillis())
                        .and(head.getIndex())
                        .and(seen.size());
                transition.changes().put(age, id.getBytes(UTF_8));
            }
        }
        forgetOld(transition, seen);
        return head.getVersion();
    }

    private static void forgetOld(Transition transition, Set<String> confirmed) {
        Head.Builder head = transition.head();
        long horizon = head.getClockMillis() - KEPT_MILLIS;
        if (horizon <= head.getForgottenMillis()) {
            return;
        }
        AtomicInteger left = new AtomicInteger(confirmed.size() + FORGOTTEN_AT_ONCE);
        // Starting where the last call ended spares a walk over all that was removed before.
        Key from = Table.JOB_AGES.key.and(head.getForgottenMillis());
        transition.store().scan(from, Table.JOB_AGES.key.and(horizon), (age, value) -> {
            String id = new String(value, UTF_8);
            if (confirmed.contains(id)) {
                return false;
            }
            transition.changes().remove(age);
            transition.changes().remove(Table.JOBS.key.and(id));
            head.setForgottenMillis(age.numberFromEnd(2));
            return left.decrementAndGet() > 0;
        });
    }
}

package org.trixel.node.auth;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.TrixelException;

/**
 * Ends a long read when its caller loses the right to it. A read is checked as it delivers, and while it waits, whenever the
 * catalog has changed a user or a right, or cancelled a job. So it needs no thread or timer of its own. Thread-safe.
 */
public final class OpenReads {
    private final Catalog catalog;
    private final Permissions permissions;
    private final Set<Read> open = new LinkedHashSet<>();
    private long checkedAt;

    public OpenReads(Catalog catalog) {
        this.catalog = catalog;
        permissions = new Permissions(catalog);
        catalog.onChange(() -> due().forEach(Read::checkAgain));
    }

    /**
     * Runs a read on this thread, which is interrupted if the read must end. It then throws the refusal.
     *
     * @param alsoCheck may refuse to go on for a reason of its own
     */
    public void run(Principal caller, Runnable alsoCheck, Consumer<Read> work) {
        Read read = new Read(caller, alsoCheck);
        begin(read);
        try {
            permissions.checkActive(caller);
            work.accept(read);
            end(read).ifPresent(refusal -> {
                throw refusal;
            });
        } catch (RuntimeException e) {
            throw end(read).orElseThrow(() -> e);
        } finally {
            var _ = end(read);
        }
    }

    private synchronized void begin(Read read) {
        open.add(read);
    }

    private synchronized Optional<TrixelException> end(Read read) {
        if (open.remove(read) && read.refusal.isPresent()) {
            var _ = Thread.interrupted();
        }
        return read.refusal;
    }

    private synchronized void refuse(Read read, TrixelException refusal) {
        if (open.contains(read)) {
            read.refusal = Optional.of(refusal);
            read.thread.interrupt();
        }
    }

    private synchronized List<Read> due() {
        long before = checkedAt;
        checkedAt = catalog.access().changedAt();
        return checkedAt == before ? List.of() : List.copyOf(open);
    }

    public final class Read {
        private final Principal caller;
        private final Runnable alsoCheck;
        private final Thread thread = Thread.currentThread();
        private final Set<DatasetId> datasets = new CopyOnWriteArraySet<>();
        private Optional<TrixelException> refusal = Optional.empty();

        private Read(Principal caller, Runnable alsoCheck) {
            this.caller = caller;
            this.alsoCheck = alsoCheck;
        }

        /** Must be given each dataset before it is read, and refuses one that the caller may not read. */
        public void add(DatasetId dataset) {
            permissions.checkRead(caller, dataset);
            if (datasets.add(dataset)) {
                // A change may have come in between, and not looked at this dataset.
                permissions.checkRead(caller, dataset);
            }
        }

        /** Must precede each part of the answer, on any thread. A failure ends the whole read. */
        public void checkDelivery() {
            try {
                datasets.forEach(dataset -> permissions.checkDelivery(caller, dataset));
            } catch (TrixelException e) {
                TrixelException.throwIfInterrupted();
                refuse(this, e);
                throw e;
            }
        }

        private void checkAgain() {
            try {
                permissions.checkActive(caller);
                datasets.forEach(dataset -> permissions.checkRead(caller, dataset));
                alsoCheck.run();
            } catch (TrixelException e) {
                refuse(this, e);
            }
        }
    }
}

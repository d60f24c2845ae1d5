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
 * Ends a long read when its caller loses the right to it. Each read is checked again only when the catalog has revoked a user,
 * changed a right or cancelled a job, so it needs no thread or timer of its own. Thread-safe.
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
     * @param work must pass each dataset to its argument before it reads it, which refuses one that the caller may not read
     */
    public void run(Principal caller, Runnable alsoCheck, Consumer<Consumer<DatasetId>> work) {
        Read read = new Read(caller, alsoCheck);
        begin(read);
        try {
            permissions.checkActive(caller);
            work.accept(read::add);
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

    private final class Read {
        private final Principal caller;
        private final Runnable alsoCheck;
        private final Thread thread = Thread.currentThread();
        private final Set<DatasetId> datasets = new CopyOnWriteArraySet<>();
        private Optional<TrixelException> refusal = Optional.empty();

        Read(Principal caller, Runnable alsoCheck) {
            this.caller = caller;
            this.alsoCheck = alsoCheck;
        }

        void add(DatasetId dataset) {
            permissions.checkRead(caller, dataset);
            if (datasets.add(dataset)) {
                // A change may have come in between, and not looked at this dataset.
                permissions.checkRead(caller, dataset);
            }
        }

        void checkAgain() {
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

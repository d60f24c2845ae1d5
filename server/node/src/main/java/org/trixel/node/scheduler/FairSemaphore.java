package org.trixel.node.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * A weighted semaphore that is fair to users, on which the node's job queues and memory budgets are built. The next to
 * enter is the user who holds the fewest units and, of equals, the one who has waited longest since their last turn.
 * Among the parts of one user's share ({@link UserNames}), the same rule chooses, and so it does among a part's jobs
 * for tickets that name theirs.
 * Nothing overtakes the next in line, so small requests cannot starve a large one. Thread-safe.
 */
public final class FairSemaphore {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private int capacity;
    private final Multiset<String> held = HashMultiset.create();
    private final Multiset<String> heldByPart = HashMultiset.create();
    private final Multiset<Optional<JobShare>> heldByJob = HashMultiset.create();
    private final List<Ticket> waiting = new ArrayList<>();
    private final Stopwatch sinceEntry = new Stopwatch();
    private final AtomicLong steps = new AtomicLong();

    public FairSemaphore(int capacity) {
        this.capacity = capacity;
    }

    public synchronized int capacity() {
        return capacity;
    }

    /** Those that have entered stay. */
    synchronized void resize(int units) {
        capacity = units;
        admit();
    }

    /** About how many would enter before a share's next: its own, and as many and one more of each rival's. */
    synchronized int waitingAheadOf(String share) {
        String user = UserNames.userOf(share);
        Multiset<String> parts = HashMultiset.create();
        Multiset<String> others = HashMultiset.create();
        for (Ticket ticket : waiting) {
            if (ticket.user.equals(user)) {
                parts.add(ticket.part);
            } else {
                others.add(ticket.user);
            }
        }
        int ofUser = takenInRounds(parts, parts.count(share) + 1);
        return ofUser + takenInRounds(others, ofUser + 1);
    }

    private static int takenInRounds(Multiset<String> lines, int rounds) {
        return lines.entrySet().stream()
                .mapToInt(each -> Math.min(each.getCount(), rounds))
                .sum();
    }

    /** Whether so many wait. Of another user's only {@code maxOfAnother} count, however many parts their share has. */
    synchronized boolean isFullFor(String share, int maxWaiting, int maxOfAnother) {
        if (waiting.size() < maxWaiting) {
            return false;
        }
        Multiset<String> users = HashMultiset.create();
        waiting.forEach(ticket -> users.add(ticket.user));
        int own = users.setCount(UserNames.userOf(share), 0);
        return own + takenInRounds(users, maxOfAnother) >= maxWaiting;
    }

    public synchronized int waiting() {
        return waiting.size();
    }

    public synchronized long waitingOf(String share) {
        return waiting.stream().filter(ticket -> ticket.part.equals(share)).count();
    }

    public synchronized int held() {
        return held.size();
    }

    /** A count that grows when a ticket enters, or one that holds units gets nearer to giving them back. */
    public long steps() {
        return steps.get();
    }

    /** A ticket for no units has entered at once, and may grow. */
    public Ticket join(String share, int units) {
        return join(new Ticket(share, Optional.empty(), units));
    }

    /** Likewise, where one user's jobs take turns too. */
    public Ticket joinAsJob(JobShare job, int units) {
        return join(new Ticket(job.user(), Optional.of(job), units));
    }

    /** Whether a ticket waits that is not this job's. */
    public synchronized boolean hasRivalOf(JobShare job) {
        return waiting.stream().anyMatch(ticket -> !ticket.job.equals(Optional.of(job)));
    }

    private synchronized Ticket join(Ticket ticket) {
        if (ticket.units == 0) {
            ticket.entered.release();
            return ticket;
        }
        if (waiting.isEmpty()) {
            sinceEntry.restart();
        }
        waiting.add(ticket);
        admit();
        return ticket;
    }

    /** How long ago the line last moved, or formed. */
    public synchronized Duration stillFor() {
        return sinceEntry.elapsed();
    }

    /** The longest that any ticket now in the line has waited; zero if the line is empty. */
    public synchronized Duration longestWait() {
        return waiting.stream()
                .map(ticket -> ticket.sinceJoined.elapsed())
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    /** Lets the next one in beyond the capacity, if the line has not moved for this long. */
    synchronized void nudge(Duration standstill) {
        if (!waiting.isEmpty() && sinceEntry.elapsed().compareTo(standstill) >= 0) {
            enter(next());
        }
    }

    private void admit() {
        while (!waiting.isEmpty() && held.size() + next().units <= capacity) {
            enter(next());
        }
    }

    private Ticket next() {
        String user = Collections.min(waiting, Comparator.comparingInt(ticket -> held.count(ticket.user))).user;
        return waiting.stream()
                .filter(ticket -> ticket.user.equals(user))
                .min(Comparator.<Ticket>comparingInt(ticket -> heldByPart.count(ticket.part))
                        .thenComparingInt(ticket -> heldByJob.count(ticket.job)))
                .orElseThrow();
    }

    private void enter(Ticket ticket) {
        waiting.remove(ticket);
        hold(ticket, ticket.units);
        sinceEntry.restart();
        steps.incrementAndGet();
        ticket.entered.release();
    }

    /** Tickets that have entered go before the line, since they free all that they hold by ending. */
    private synchronized boolean grow(Ticket ticket, int units) {
        if (held.size() + units > capacity) {
            return false;
        }
        hold(ticket, units);
        ticket.units += units;
        return true;
    }

    private void hold(Ticket ticket, int units) {
        held.add(ticket.user, units);
        heldByPart.add(ticket.part, units);
        heldByJob.add(ticket.job, units);
    }

    private synchronized void leave(Ticket ticket) {
        if (ticket.units == 0) {
            return;
        }
        if (!waiting.remove(ticket)) {
            held.remove(ticket.user, ticket.units);
            heldByPart.remove(ticket.part, ticket.units);
            heldByJob.remove(ticket.job, ticket.units);
            if (ticket.job.isPresent()) {
                sendToBack(other -> other.job.equals(ticket.job));
            }
            sendToBack(other -> other.part.equals(ticket.part));
            sendToBack(other -> other.user.equals(ticket.user));
        }
        admit();
    }

    /** Or a user with many waiting would always have the oldest, and so the next place that is free. */
    private void sendToBack(Predicate<Ticket> isTheirs) {
        List<Ticket> theirs = waiting.stream().filter(isTheirs).toList();
        waiting.removeIf(isTheirs);
        waiting.addAll(theirs);
    }

    /** A place in the line, and then the units. Closing gives up either. */
    public final class Ticket implements AutoCloseable {
        private final String user;
        private final String part;
        private final Optional<JobShare> job;
        private int units;
        private final Stopwatch sinceJoined = new Stopwatch();
        private final Semaphore entered = new Semaphore(0);

        private Ticket(String share, Optional<JobShare> job, int units) {
            this.job = job;
            user = UserNames.userOf(share);
            part = share;
            this.units = units;
        }

        public void await() {
            InterruptibleWaits.acquire(entered, 1);
        }

        /** Waits to enter, and notes in the share whenever the line moves meanwhile. */
        public void await(JobShare share) {
            long seen = steps();
            while (!await(POLL_INTERVAL)) {
                long now = steps();
                if (now != seen) {
                    seen = now;
                    share.advanced();
                }
            }
        }

        /** Tells the line that this ticket's work has finished a step. */
        public void progressed() {
            synchronized (FairSemaphore.this) {
                steps.addAndGet(units > 0 ? 1 : 0);
            }
        }

        /** For a ticket that has entered. */
        public boolean holdsAny() {
            synchronized (FairSemaphore.this) {
                return units > 0;
            }
        }

        /** Takes more units for a ticket that has entered, if there is room. Never waits. */
        public boolean tryGrow(int more) {
            return grow(this, more);
        }

        /** Waits to enter, and says whether it did in time. Returns true once only. */
        public boolean await(Duration time) {
            return InterruptibleWaits.tryAcquire(entered, time);
        }

        @Override
        public void close() {
            leave(this);
        }
    }
}

package org.trixel.node.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * A weighted semaphore that is fair to users, on which the node's job queues and memory budgets are built. The next to
 * enter is the user who holds the fewest units and, of equals, the one who has waited longest since their last turn.
 * Nothing overtakes the next in line, so small requests cannot starve a large one. Thread-safe.
 */
public final class FairSemaphore {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private int capacity;
    private final Multiset<String> held = HashMultiset.create();
    private final List<Ticket> waiting = new ArrayList<>();
    private final Stopwatch sinceEntry = new Stopwatch();
    private long steps;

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

    /** About how many would enter before this user's next: their own, and as many and one more of each other user's. */
    synchronized int waitingAheadOf(String user) {
        Multiset<String> users = HashMultiset.create();
        waiting.forEach(ticket -> users.add(ticket.user));
        return users.entrySet().stream()
                .mapToInt(each -> Math.min(each.getCount(), users.count(user) + 1))
                .sum();
    }

    public synchronized int waiting() {
        return waiting.size();
    }

    public synchronized long waitingOf(String user) {
        return waiting.stream().filter(ticket -> ticket.user.equals(user)).count();
    }

    public synchronized int held() {
        return held.size();
    }

    /** A count that grows when a ticket enters, or one that holds units gets nearer to giving them back. */
    public synchronized long steps() {
        return steps;
    }

    /** A ticket for no units has entered at once, and may grow. */
    public synchronized Ticket join(String user, int units) {
        Ticket ticket = new Ticket(user, units);
        if (units == 0) {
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
        return Collections.min(waiting, Comparator.comparingInt(ticket -> held.count(ticket.user)));
    }

    private void enter(Ticket ticket) {
        waiting.remove(ticket);
        held.add(ticket.user, ticket.units);
        sinceEntry.restart();
        steps++;
        ticket.entered.release();
    }

    /** Tickets that have entered go before the line, since they free all that they hold by ending. */
    private synchronized boolean grow(Ticket ticket, int units) {
        if (held.size() + units > capacity) {
            return false;
        }
        held.add(ticket.user, units);
        ticket.units += units;
        return true;
    }

    private synchronized void leave(Ticket ticket) {
        if (ticket.units == 0) {
            return;
        }
        if (!waiting.remove(ticket)) {
            held.remove(ticket.user, ticket.units);
            sendToBack(ticket.user);
        }
        admit();
    }

    /** Or a user with many waiting would always have the oldest, and so the next place that is free. */
    private void sendToBack(String user) {
        List<Ticket> theirs =
                waiting.stream().filter(ticket -> ticket.user.equals(user)).toList();
        waiting.removeIf(ticket -> ticket.user.equals(user));
        waiting.addAll(theirs);
    }

    /** A place in the line, and then the units. Closing gives up either. */
    public final class Ticket implements AutoCloseable {
        private final String user;
        private int units;
        private final Stopwatch sinceJoined = new Stopwatch();
        private final Semaphore entered = new Semaphore(0);

        private Ticket(String user, int units) {
            this.user = user;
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
                steps += units > 0 ? 1 : 0;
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

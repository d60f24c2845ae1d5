package org.trixel.node.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Decides how many lanes a scan request gets. A lane is one thread that scans the request's tiles one after another.
 * Each lane costs memory, so the large jobs at this node share about one lane for each core, divided equally among
 * their users. Thread-safe.
 */
public final class ScanParallelism {
    private final int cores;
    private final Multiset<String> ofLargeJobs = HashMultiset.create();
    /** The requests that could use more lanes than they have, oldest first. */
    private final List<Request> wanting = new ArrayList<>();

    public ScanParallelism(int cores) {
        this.cores = cores;
    }

    /**
     * A small job may use every core. A large one gets what is left of its user's part of them, and at least one; and
     * more as other lanes end.
     *
     * @param lane returns when no tile is left for it to take
     */
    public void run(JobShare share, int tiles, Runnable lane) {
        int maxLanes = Math.clamp(tiles, 1, cores);
        if (maxLanes == 1) {
            runOnThisThread(share, lane);
            return;
        }
        if (share.isSmall()) {
            TaskGroup.forEach(Collections.nCopies(maxLanes, lane), Runnable::run);
            return;
        }
        Request request = new Request(share.user(), maxLanes);
        try (TaskGroup taskGroup = new TaskGroup(maxLanes)) {
            enter(request);
            while (request.awaitLane()) {
                taskGroup.start(() -> runThenLeave(request, lane));
            }
            taskGroup.awaitAll();
        } finally {
            release(request, maxLanes);
        }
    }

    /** Whether large jobs have so many lanes that some will read while others compute, though none reads ahead. */
    public synchronized boolean isCrowded() {
        return ofLargeJobs.size() > 2 * cores;
    }

    private void runOnThisThread(JobShare share, Runnable lane) {
        if (share.isSmall()) {
            lane.run();
        } else {
            Request request = new Request(share.user(), 1);
            enter(request);
            runThenLeave(request, lane);
        }
    }

    private void runThenLeave(Request request, Runnable lane) {
        try {
            lane.run();
        } finally {
            release(request, 1);
        }
    }

    private synchronized void enter(Request request) {
        wanting.add(request);
        request.grant();
        shareOut();
    }

    /** Once one lane has ended, the request has no use for more. */
    private synchronized void release(Request request, int lanes) {
        int freed = Math.min(lanes, request.held);
        request.held -= freed;
        ofLargeJobs.remove(request.user, freed);
        request.stopWanting();
        shareOut();
    }

    private void shareOut() {
        Multiset<String> partsByUser = HashMultiset.create();
        ofLargeJobs.elementSet().forEach(share -> partsByUser.add(UserNames.userOf(share)));
        for (Request request : List.copyOf(wanting)) {
            int part = Math.ceilDiv(
                    cores, partsByUser.elementSet().size() * partsByUser.count(UserNames.userOf(request.user)));
            while (request.held < request.maxLanes && ofLargeJobs.count(request.user) < part) {
                request.grant();
            }
        }
    }

    private final class Request {
        final String user;
        final int maxLanes;
        /** Has a permit for each lane that is to be started, and for each that has ended. */
        final Semaphore news = new Semaphore(0);

        int held;
        boolean isEnding;

        Request(String user, int maxLanes) {
            this.user = user;
            this.maxLanes = maxLanes;
        }

        void grant() {
            held++;
            ofLargeJobs.add(user);
            news.release();
        }

        void stopWanting() {
            isEnding = true;
            wanting.remove(this);
            news.release();
        }

        boolean awaitLane() {
            InterruptibleWaits.acquire(news, 1);
            synchronized (ScanParallelism.this) {
                return !isEnding;
            }
        }
    }
}

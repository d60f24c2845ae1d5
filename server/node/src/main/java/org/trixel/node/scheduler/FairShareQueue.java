package org.trixel.node.scheduler;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import org.trixel.model.user.UserNames;

/**
 * Hierarchical weighted fair queueing, which tells the {@link CpuScheduler} whose turn it is. Processor time is divided
 * among the {@link WorkClass}es by their weights, then equally among a class's users, among the parts of
 * a user's share, and among a part's jobs.
 * At each level, the {@link CpuAccount} that has been charged least goes next. Not thread-safe.
 */
final class FairShareQueue {
    static final Comparator<Claim> NEXT = Comparator.<Claim>comparingDouble(claim -> claim.ofClass.charged)
            .thenComparing(claim -> claim.share.workClass)
            .thenComparingDouble(claim -> claim.ofUser.charged)
            .thenComparingDouble(claim -> claim.ofPart.charged)
            .thenComparingDouble(claim -> claim.share.account.charged);

    /** A user who is forgotten merely counts as a newcomer again. */
    private static final int MAX_USERS = 8192;

    private record User(WorkClass workClass, String name, boolean isPart) {}

    private final CpuAccount all = new CpuAccount();
    private final Map<WorkClass, CpuAccount> classes = new EnumMap<>(WorkClass.class);
    private final LoadingCache<User, CpuAccount> users = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_USERS)
            .build(CacheLoader.from(CpuAccount::new));

    /** Returns the accounts of a slice that starts to wait for a core. */
    Claim claim(JobShare share) {
        return new Claim(share);
    }

    final class Claim {
        final JobShare share;
        private final CpuAccount ofClass;
        private final CpuAccount ofUser;
        private final CpuAccount ofPart;

        private Claim(JobShare share) {
            this.share = share;
            ofClass = classes.computeIfAbsent(share.workClass, _ -> new CpuAccount());
            ofUser = users.getUnchecked(new User(share.workClass, UserNames.userOf(share.user()), false));
            ofPart = users.getUnchecked(new User(share.workClass, share.user(), true));
            ofClass.queueIn(all);
            ofUser.queueIn(ofClass);
            ofPart.queueIn(ofUser);
            share.account.queueIn(ofPart);
        }

        /** Notes that the slice starts, or goes on, since no waiting slice comes before it. */
        void hasTurn() {
            ofClass.runIn(all);
            ofUser.runIn(ofClass);
            ofPart.runIn(ofUser);
            share.account.runIn(ofPart);
        }

        void charge(long nanos) {
            ofClass.charged += (double) nanos / share.workClass.weight;
            ofUser.charged += nanos;
            ofPart.charged += nanos;
            share.account.charged += nanos;
        }
    }
}

package org.trixel.node.scheduler;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;

/** Says whose turn it is: fair queueing among kinds of work, then among a kind's users, then among a user's jobs. */
final class Ledger {
    static final Comparator<Claim> NEXT = Comparator.<Claim>comparingDouble(claim -> claim.ofKind.charged)
            .thenComparing(claim -> claim.share.kind)
            .thenComparingDouble(claim -> claim.ofUser.charged)
            .thenComparingDouble(claim -> claim.share.account.charged);

    /** A user who is forgotten merely counts as a newcomer again. */
    private static final int MOST_USERS = 4096;

    private record User(Kind kind, String name) {}

    private final Account all = new Account();
    private final Map<Kind, Account> kinds = new EnumMap<>(Kind.class);
    private final LoadingCache<User, Account> users = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MOST_USERS)
            .build(CacheLoader.from(Account::new));

    /** For work that starts to wait for a core. */
    Claim claim(Share share) {
        return new Claim(share);
    }

    final class Claim {
        final Share share;
        private final Account ofKind;
        private final Account ofUser;

        private Claim(Share share) {
            this.share = share;
            ofKind = kinds.computeIfAbsent(share.kind, _ -> new Account());
            ofUser = users.getUnchecked(new User(share.kind, share.user()));
            ofKind.queueIn(all);
            ofUser.queueIn(ofKind);
            share.account.queueIn(ofUser);
        }

        /** It starts, or goes on, since nothing that waits comes before it. */
        void hasTurn() {
            ofKind.runIn(all);
            ofUser.runIn(ofKind);
            share.account.runIn(ofUser);
        }

        void charge(long nanos) {
            ofKind.charged += (double) nanos / share.kind.weight;
            ofUser.charged += nanos;
            share.account.charged += nanos;
        }
    }
}

package org.trixel.node.maintenance.rebalance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.rebalance.HealingRule;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.time.Durations;
import org.trixel.node.maintenance.controller.MaintenanceController;
import org.trixel.node.maintenance.controller.MaintenancePlanner;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.HealingRequest;
import org.trixel.protocol.v1.HealingSettings;
import org.trixel.protocol.v1.Pong;

/**
 * Begins and ends healing: marks a node that stays down as <em>absent</em> in the member registry, so that the
 * {@link Rebalancer} gives its slots to the rest of its site, and clears the mark when it answers again. One whose
 * disks have all failed counts as down.
 *
 * <p>It pings all members through a tree, ten times or more within the time that a node may be down, and those that did
 * not answer more often. Only the marks are durable, so a new leader times the other nodes' outages anew.
 */
public final class AbsenceMonitor implements MaintenancePlanner {
    private static final Logger LOG = LoggerFactory.getLogger(AbsenceMonitor.class);
    private static final int SURVEYS_AN_OUTAGE = 10;
    private static final Duration MAX_SURVEY_PAUSE = Duration.ofMinutes(1);
    private static final Duration RECHECK_PAUSE = Duration.ofSeconds(10);
    private static final Duration PING_LIMIT = Duration.ofSeconds(10);
    /** After so long without looking, as when another node led, this one cannot say who was down meanwhile. */
    private static final Duration MAX_GAP = Duration.ofMinutes(2);

    private final PeerNetwork network;
    private final Catalog catalog;
    private final Supplier<Duration> clock;
    private final Map<Member, Duration> downSince = new HashMap<>();
    private Duration lastSurvey;
    private Duration lastCheck;

    public AbsenceMonitor(PeerNetwork network, Catalog catalog) {
        this(network, catalog, new Stopwatch()::elapsed);
    }

    AbsenceMonitor(PeerNetwork network, Catalog catalog, Supplier<Duration> clock) {
        this.network = network;
        this.catalog = catalog;
        this.clock = clock;
        lastSurvey = clock.get();
        lastCheck = lastSurvey;
    }

    /** Serves {@code Healing}, on any thread. */
    public HealingSettings configure(HealingRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (request.hasChange()) {
            catalog.members().setHealing(request.getChange(), timeout);
            new Witnesses(network, catalog.view()).awaitSafe(timeout);
        } else {
            catalog.sync(timeout);
        }
        return catalog.members().healing();
    }

    @Override
    public void plan() {
        HealingSettings settings = catalog.members().healing();
        Duration replaceAfter = Duration.ofMillis(settings.getReplaceAfterMillis());
        boolean isSurveyDue =
                hasPassed(Comparators.min(replaceAfter.dividedBy(SURVEYS_AN_OUTAGE), MAX_SURVEY_PAUSE), lastSurvey);
        if (!Feature.ABSENT_MEMBERS.isIn(catalog.view().format())
                || !(isSurveyDue || hasPassed(RECHECK_PAUSE, lastCheck))) {
            return;
        }
        long registryIndex = catalog.members().registryIndex();
        Federation federation = catalog.view().federation();
        ping(federation.members().stream()
                .filter(node -> isSurveyDue || downSince.containsKey(node) || federation.isAbsent(node))
                .toList());
        if (isSurveyDue) {
            lastSurvey = lastCheck;
        }
        Set<String> sites = settings.getEnabled() && !downSince.isEmpty()
                ? HealingRule.sitesThatMayHeal(federation, downSince.keySet())
                : Set.of();
        List<Member> toClear = federation.members().stream()
                .filter(federation::isAbsent)
                .filter(node -> !downSince.containsKey(node) || (!sites.contains(node.site()) && hasSlots(node)))
                .toList();
        // Only a survey shows how much of a site is down.
        List<Member> toMark = federation.active().stream()
                .filter(node -> isSurveyDue && !federation.isAbsent(node) && sites.contains(node.site()))
                .filter(node ->
                        downSince.containsKey(node) && hasPassed(replaceAfter, requireNonNull(downSince.get(node))))
                .toList();
        if (!toClear.isEmpty()) {
            if (mark(registryIndex, toClear, old -> old.withAbsent(false))) {
                LOG.info("Nodes {} are no longer made up for", toClear);
            }
        } else if (!toMark.isEmpty() && mark(registryIndex, toMark, old -> old.withAbsent(true))) {
            LOG.warn(
                    "Nodes {} have been down or without disks for {}, and their sites now make up for them",
                    toMark,
                    Durations.format(replaceAfter.toMillis()));
        }
    }

    /** A suspect is not asked, since the failure detector pings it until it answers. */
    private void ping(List<Member> nodes) {
        Map<Member, Pong> pongs = network.askAll(
                nodes.stream().filter(node -> !network.isSuspect(node)).toList(),
                ClientsGrpc.getPingMethod(),
                Empty.getDefaultInstance(),
                PING_LIMIT);
        Set<Member> up = Maps.filterValues(pongs, pong -> !pong.getLacksDisks()).keySet();
        if (hasPassed(MAX_GAP, lastCheck)) {
            downSince.clear();
        }
        lastCheck = clock.get();
        Set<Member> down = Sets.difference(Set.copyOf(nodes), up);
        downSince.keySet().retainAll(down);
        down.forEach(node -> downSince.putIfAbsent(node, lastCheck));
    }

    private boolean mark(long registryIndex, List<Member> nodes, UnaryOperator<MemberSettings> change) {
        return catalog.members()
                .updateMembersIfStillAt(registryIndex, nodes, change, MaintenanceController.CATALOG_TIMEOUT);
    }

    private boolean hasSlots(Member node) {
        return catalog.view().tileMap().slotsKept().containsKey(node);
    }

    private boolean hasPassed(Duration time, Duration since) {
        return clock.get().minus(since).compareTo(time) >= 0;
    }
}

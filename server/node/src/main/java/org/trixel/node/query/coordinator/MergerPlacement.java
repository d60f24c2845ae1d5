package org.trixel.node.query.coordinator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.OneSitePolicy;
import org.trixel.node.query.plan.SiteBoundWork;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.SparedVoters;
import org.trixel.protocol.v1.MergeRequest;

/**
 * The one policy for where a job's chunks are merged. The nodes of one site <em>own</em> the chunks round-robin, from
 * the job's home on, so every coordinator at that site finds the same owner. For each chunk this class lists whom to
 * ask, in order, and the {@link ChunkDispatcher} goes down the list. Thread-safe.
 *
 * @param owners chunk <i>i</i> belongs to the <i>i</i>th of these, going round
 * @param wholeSites if the chunks should each be computed within one site, the nodes of each other site
 * @param quieterMerger for each chunk, a node at another site to try first, if any
 * @param ableSites if the job has {@link SiteBoundWork}, the sites that hold its tiles at the moment
 * @param fittest picks those of the owners that are asked. The turn of any other passes to the next.
 */
record MergerPlacement(
        Member self,
        List<Member> owners,
        Optional<Collection<List<Member>>> wholeSites,
        Supplier<Optional<Member>> quieterMerger,
        Optional<Supplier<Set<String>>> ableSites,
        UnaryOperator<List<Member>> fittest) {
    /** For a job that any site can merge. */
    MergerPlacement(
            Member self,
            List<Member> owners,
            Optional<Collection<List<Member>>> wholeSites,
            Supplier<Optional<Member>> quieterMerger) {
        this(self, owners, wholeSites, quieterMerger, Optional.empty(), nodes -> nodes);
    }

    /** On what terms a merger is asked. */
    enum Terms {
        /** It uses the holders at its own site alone, and does not wait for a tile that they lack. */
        WITHIN_SITE,
        /** It uses any holder, but does not wait for a tile, since others are yet to be asked. */
        OFFLOADED,
        /** It uses any holder, and waits for a tile until the job's timeout. */
        ANYWHERE;

        MergeRequest applyTo(MergeRequest request) {
            return switch (this) {
                case WITHIN_SITE -> request.toBuilder().setStayAtSite(true).build();
                case OFFLOADED -> request.toBuilder().clearTimeoutMillis().build();
                case ANYWHERE -> request;
            };
        }
    }

    /** Mergers that would ask the same holders. If one of them lacks a tile, so would the rest. */
    record Candidates(List<Member> mergers, Terms terms) {}

    /** @param isResumed whether an earlier coordinator has failed, which was most likely the job's home */
    static MergerPlacement of(
            JobPlan plan,
            boolean isResumed,
            PeerNetwork network,
            CatalogView catalog,
            JobLimits limits,
            SiteChooser offload,
            NearLimitPolicy nearLimit) {
        Member self = network.self();
        Federation federation = catalog.federation();
        boolean isCached = plan.record().getDetached();
        Member home = federation.member(plan.record().getHome());
        boolean isHomeNear = home.site().equals(self.site());
        // Cached chunks are brought from another site, unless that would come near the limit.
        boolean fromHome = isCached
                ? isHomeNear || plan.estimate().resultBytes() < limits.crossSiteBytes() / 2
                : isHomeNear && !isResumed;
        Member first = fromHome && !federation.hasLeft(home) ? home : self;
        // Seats move, and the owners of kept chunks must not.
        List<Member> spared = isCached ? List.of() : SparedVoters.at(first.site(), catalog);
        List<Member> site = federation.membersAt(first.site()).stream()
                .filter(node -> node.equals(first) || !spared.contains(node))
                .toList();
        // A small job would lose more on the link than it gains.
        boolean mayOffload = !isCached && !plan.share(plan.estimate().cells()).isSmall();
        SiteBoundWork bound = SiteBoundWork.of(plan);
        return new MergerPlacement(
                self,
                // A node that is joining may not have seen itself in the catalog yet.
                site.isEmpty() ? List.of(first) : rotated(site, site.indexOf(first)),
                OneSitePolicy.appliesTo(plan)
                                || (!isCached && nearLimit.siteFor(plan).isPresent())
                        ? Optional.of(sitesBesides(first.site(), federation))
                        : Optional.empty(),
                () -> mayOffload ? offload.mergerFor(plan.estimate()) : Optional.empty(),
                bound.parts().isEmpty() ? Optional.empty() : Optional.of(() -> bound.sitesIn(catalog.tileMap())),
                // A slow owner still has its chunk sooner than another could compute it.
                isCached || plan.stage().isPresent() ? nodes -> nodes : network::fittestOf);
    }

    /**
     * For the chunks that stripes have left. They belong to the few owners that failed or lagged, and leaving one owner
     * out deals them to all the others.
     */
    MergerPlacement forLeftovers(int firstChunk) {
        List<Member> others = new ArrayList<>(owners);
        others.remove(firstChunk % owners.size());
        return others.isEmpty()
                ? this
                : new MergerPlacement(self, others, wholeSites, quieterMerger, ableSites, fittest);
    }

    /** @param remote a node at another site whose turn it is, if any. Only finished blocks may cross for it. */
    List<Candidates> forChunk(int chunk, Optional<Member> remote) {
        List<Candidates> list = list(chunk, remote.isPresent() ? Optional.empty() : quieterMerger.get());
        remote.ifPresent(node -> list.addFirst(new Candidates(List.of(node), Terms.WITHIN_SITE)));
        return list;
    }

    /** For a hedge at this site. It waits for no tile, and keeps to its site if the first must for the chunk's sake. */
    Terms termsBeside(Member first, Terms given) {
        boolean isOnlyShared = !first.site().equals(self.site()) && wholeSites.isEmpty();
        return given == Terms.WITHIN_SITE && !isOnlyShared ? Terms.WITHIN_SITE : Terms.OFFLOADED;
    }

    private List<Candidates> list(int turn, Optional<Member> quieter) {
        // This node is the last resort: if it fails, so does the client's call.
        List<Member> near = Stream.concat(
                        fittest.apply(rotated(owners, turn)).stream().takeWhile(node -> !node.equals(self)),
                        Stream.of(self))
                .toList();
        List<Candidates> list = new ArrayList<>();
        quieter.ifPresent(node ->
                list.add(new Candidates(List.of(node), wholeSites.isPresent() ? Terms.WITHIN_SITE : Terms.OFFLOADED)));
        wholeSites.ifPresent(sites -> {
            list.add(new Candidates(near, Terms.WITHIN_SITE));
            sites.forEach(site -> list.add(new Candidates(rotated(site, turn), Terms.WITHIN_SITE)));
        });
        Optional<Set<String>> able = ableSites.map(Supplier::get);
        List<Member> waiting = near.stream()
                .filter(node -> able.isEmpty() || able.get().contains(node.site()))
                .toList();
        able.ifPresent(sites -> {
            // Such a site may lack tiles of the job's other stages.
            list.add(new Candidates(waiting, Terms.OFFLOADED));
            wholeSites.orElseThrow().stream()
                    .filter(site -> sites.contains(site.getFirst().site()))
                    .forEach(site -> list.add(new Candidates(rotated(site, turn), Terms.OFFLOADED)));
        });
        // Otherwise it would wait for tiles that will never come here, so the list is gone through again instead.
        if (waiting.contains(self)) {
            list.add(new Candidates(waiting, Terms.ANYWHERE));
        }
        return list;
    }

    private static List<Member> rotated(List<Member> nodes, int first) {
        List<Member> rotated = new ArrayList<>(nodes);
        Collections.rotate(rotated, -first);
        return rotated;
    }

    private static Collection<List<Member>> sitesBesides(String site, Federation federation) {
        return federation.members().stream()
                .filter(node -> !node.site().equals(site))
                .collect(Collectors.groupingBy(Member::site, TreeMap::new, Collectors.toList()))
                .values();
    }
}

package org.trixel.catalog.peer;

import java.io.IOException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Standing;
import org.trixel.catalog.v1.SurveyRequest;

/**
 * What peers tell or ask this node about a recovery. It waits here for the one thread that starts and stops Ratis, on
 * which {@code RecoveryParticipant} runs. Thread-safe.
 */
public final class RecoveryInbox {
    /** Answers a survey. */
    public interface Respondent {
        Standing answer(SurveyRequest request) throws IOException;
    }

    private record Survey(SurveyRequest request, CompletableFuture<Standing> answer) {}

    private final NodeIdentity identity;
    private final Queue<Survey> surveys = new ConcurrentLinkedQueue<>();
    private Hearsay latest = Hearsay.firstHand(Bootstrap.getDefaultInstance());
    private String exposed = "";

    RecoveryInbox(NodeIdentity identity) {
        this.identity = identity;
    }

    /** Ignores any bootstrap but a later one of this node's federation. */
    public synchronized void hearOf(Hearsay hearsay) {
        if (successor()
                .or(identity::hearsay)
                .filter(known -> CatalogLineage.supersedes(hearsay.bootstrap(), known.bootstrap()))
                .isPresent()) {
            latest = hearsay;
        }
    }

    /** A recovered catalog that this node has heard of, and not yet joined. */
    public synchronized Optional<Hearsay> successor() {
        return identity.bootstrap()
                .filter(own -> CatalogLineage.supersedes(latest.bootstrap(), own))
                .map(_ -> latest);
    }

    /** For a recovery that this node has coordinated, and must not found after all. */
    public synchronized void forget(Hearsay founded) {
        if (latest.equals(founded)) {
            latest = Hearsay.firstHand(Bootstrap.getDefaultInstance());
        }
    }

    /** Notes that this node's catalog came from a node that had been removed. */
    synchronized void expose(Bootstrap own) {
        exposed = own.getId();
        latest = Hearsay.firstHand(Bootstrap.getDefaultInstance());
    }

    /** Whether this node's catalog has turned out false since this was last asked. */
    public synchronized boolean takeExposure() {
        boolean isExposed = !exposed.isEmpty() && exposed.equals(identity.bootstrapId());
        exposed = "";
        return isExposed;
    }

    /** Cancel the result to withdraw the request. */
    CompletableFuture<Standing> submit(SurveyRequest request) {
        Survey survey = new Survey(request, new CompletableFuture<>());
        surveys.add(survey);
        var _ = survey.answer().whenComplete((_, _) -> surveys.remove(survey));
        return survey.answer();
    }

    public void answerSurveys(Respondent respondent) {
        for (Survey survey; (survey = surveys.poll()) != null; ) {
            try {
                survey.answer().complete(respondent.answer(survey.request()));
            } catch (IOException | RuntimeException e) {
                survey.answer().completeExceptionally(e);
            }
        }
    }
}

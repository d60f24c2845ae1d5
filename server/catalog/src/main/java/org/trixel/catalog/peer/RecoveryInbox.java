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
    private Bootstrap latest = Bootstrap.getDefaultInstance();

    RecoveryInbox(NodeIdentity identity) {
        this.identity = identity;
    }

    /** Ignores any bootstrap but a later one of this node's federation. */
    public synchronized void hearOf(Bootstrap bootstrap) {
        if (successor()
                .or(identity::bootstrap)
                .filter(known -> CatalogLineage.supersedes(bootstrap, known))
                .isPresent()) {
            latest = bootstrap;
        }
    }

    /** A recovered catalog that this node has heard of, and not yet joined. */
    public synchronized Optional<Bootstrap> successor() {
        return identity.bootstrap()
                .filter(own -> CatalogLineage.supersedes(latest, own))
                .map(_ -> latest);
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

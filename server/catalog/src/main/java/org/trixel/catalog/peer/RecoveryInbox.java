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

    /** @param isOwn whether this node has coordinated that recovery, and so may be the only one to know of it */
    public record Successor(Bootstrap bootstrap, boolean isOwn) {}

    private static final Successor NONE = new Successor(Bootstrap.getDefaultInstance(), false);

    private record Survey(SurveyRequest request, CompletableFuture<Standing> answer) {}

    private final NodeIdentity identity;
    private final Queue<Survey> surveys = new ConcurrentLinkedQueue<>();
    private Successor latest = NONE;

    RecoveryInbox(NodeIdentity identity) {
        this.identity = identity;
    }

    /** Ignores any bootstrap but a later one of this node's federation. */
    public synchronized void hearOf(Successor news) {
        if (successor()
                .map(Successor::bootstrap)
                .or(identity::bootstrap)
                .filter(known -> CatalogLineage.supersedes(news.bootstrap(), known))
                .isPresent()) {
            latest = news;
        }
    }

    /** A recovered catalog that this node has heard of, and not yet joined. */
    public synchronized Optional<Successor> successor() {
        return identity.bootstrap()
                .filter(own -> CatalogLineage.supersedes(latest.bootstrap(), own))
                .map(_ -> latest);
    }

    /** For a recovery that this node has coordinated, and must not found after all. */
    public synchronized void forget(Successor founded) {
        if (latest.equals(founded)) {
            latest = NONE;
        }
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

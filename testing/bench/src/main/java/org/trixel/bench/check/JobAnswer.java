package org.trixel.bench.check;

import org.trixel.bench.query.BenchQuery;
import org.trixel.client.JobReport;

/**
 * A finished job, as {@link AnswerChecker} needs it: the query, the federation's report, and a sample of the result.
 */
public record JobAnswer(BenchQuery query, JobReport report, ResultSample sample) {}

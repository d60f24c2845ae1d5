package org.trixel.bench.check;

import org.trixel.bench.query.Query;
import org.trixel.client.JobReport;

/** What the federation said to a job. */
public record Answer(Query query, JobReport report, Sample sample) {}

/**
 * Job planning: from a job's record and the catalog to the chunks, tiles and batches that the job reads, and its
 * estimated cost. Start with {@link org.trixel.node.query.plan.JobPlan}.
 */
package org.trixel.node.query.plan;

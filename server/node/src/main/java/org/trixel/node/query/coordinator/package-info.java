/**
 * The coordinator of a job: it admits the job, fixes its snapshot, hands its chunks to mergers and streams the result
 * to the client. Start with {@link org.trixel.node.query.coordinator.JobCoordinator}.
 */
package org.trixel.node.query.coordinator;

/**
 * Distributed execution of jobs, as a tree of streaming calls that the client pulls on. The client calls a
 * <em>coordinator</em> ({@code coordinator}), which divides the result into chunks. For each chunk it calls a
 * <em>merger</em> ({@code merge}), which calls the holders of the chunk's tiles. They <em>scan</em> the tiles into
 * partial aggregates ({@code scan}), and the merger merges those into blocks of final values. Every node derives the
 * same plan from the job's record ({@code plan}).
 *
 * <p>{@link org.trixel.node.query.QueryServices} builds these parts. To follow a job, start with
 * {@link org.trixel.node.query.coordinator.JobCoordinator}.
 */
package org.trixel.node.query;

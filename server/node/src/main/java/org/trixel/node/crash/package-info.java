/**
 * The last defence against poison jobs: nodes that run out of memory report the jobs that they were running, and a job
 * that two of them report is refused everywhere. Start with {@link org.trixel.node.crash.CrashGuard}.
 */
package org.trixel.node.crash;

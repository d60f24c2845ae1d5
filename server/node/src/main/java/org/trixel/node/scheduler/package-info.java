/**
 * Fair sharing of one node's cores among users, jobs and maintenance, and the queues and background threads that go
 * with it. Start with {@link org.trixel.node.scheduler.CpuScheduler}.
 */
package org.trixel.node.scheduler;

package org.trixel.node.query.merge;

import org.trixel.catalog.view.CatalogView;
import org.trixel.node.maintenance.split.LoanBook;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.rpc.OutstandingRequests;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.MemoryBudget;

/** What a node's merges share. Requests are counted apart, since small jobs do not wait behind large ones. */
record MergerResources(
        PeerNetwork network,
        CatalogView catalog,
        JobLimits limits,
        CpuScheduler cpu,
        MemoryBudget memory,
        OutstandingRequests smallJobRequests,
        OutstandingRequests largeJobRequests,
        StagePreparation.Known keptStages,
        LoanBook loans) {}

"""Calls to the nodes over gRPC: trust, failure detection, failover, and the download of a result."""

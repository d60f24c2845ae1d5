/**
 * A catalog without Raft, {@link org.trixel.testing.catalog.UnreplicatedCatalog}, for the node's tests and the
 * benchmarks. It is apart from the other fixtures, which the core modules' tests use, since it depends on the server.
 * Product modules may depend on it with test scope only.
 */
package org.trixel.testing.catalog;

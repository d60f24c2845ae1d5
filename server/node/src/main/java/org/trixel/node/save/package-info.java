/** Stores a job's result as a dataset, without its passing through a client. Start at {@code SaveService}. */
package org.trixel.node.save;

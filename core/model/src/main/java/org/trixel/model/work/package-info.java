/**
 * The hooks by which a node limits the memory and processor time of code that knows nothing of nodes. Start at
 * {@link MemoryAccount} and {@link YieldPoint}.
 */
package org.trixel.model.work;

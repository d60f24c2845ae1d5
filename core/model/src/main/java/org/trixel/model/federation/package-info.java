/** The nodes and sites that make up a federation. Start at {@link Federation}. */
package org.trixel.model.federation;

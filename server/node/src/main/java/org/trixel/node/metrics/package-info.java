/** How the parts of a node report their metrics, whatever format those are served in. */
package org.trixel.node.metrics;

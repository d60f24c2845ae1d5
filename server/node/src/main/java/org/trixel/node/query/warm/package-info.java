/** Has the JIT compile a node's scanners before real jobs need them. */
package org.trixel.node.query.warm;

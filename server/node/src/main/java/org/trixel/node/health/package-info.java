/** What a node tells its site of its own health: that it is warming up, slow, or about to stop. */
package org.trixel.node.health;

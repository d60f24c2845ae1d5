/** What is remembered of each group, and how it becomes an aggregate. */
package org.trixel.compute.state;

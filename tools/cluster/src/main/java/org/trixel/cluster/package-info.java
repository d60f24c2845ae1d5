/**
 * Sets federations up. Read {@link org.trixel.cluster.LocalCluster} first: it runs a whole federation on one machine.
 * {@link org.trixel.cluster.Deployment} writes the files for one on real machines.
 */
package org.trixel.cluster;

/**
 * Admission control and backpressure at the node's port, so that no number of connections, requests or unread replies
 * can exhaust its memory. Start with {@link org.trixel.node.rpc.admission.AdmissionControl}.
 */
package org.trixel.node.rpc.admission;

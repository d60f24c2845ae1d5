/**
 * The calls by which operators and clients inspect and administer a federation: status, members, datasets and
 * retention. {@link org.trixel.node.admin.AdminServices} lists them; start with
 * {@link org.trixel.node.admin.StatusService}.
 */
package org.trixel.node.admin;

/**
 * The operator's commands, which set up, start, watch and resize a federation, on real machines or on this one. Read
 * {@link org.trixel.cli.federation.StatusCommand} first.
 */
package org.trixel.cli.federation;

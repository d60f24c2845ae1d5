/** The commands for users, and for the record of what they did: the audit, versions and tags. */
package org.trixel.cli.access;

/** The names of users, and of their shares of the federation. */
package org.trixel.model.user;

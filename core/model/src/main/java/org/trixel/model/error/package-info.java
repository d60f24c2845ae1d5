/** Failures as users and scripts see them: a stable code, its kind, and a message. Start at {@link TrixelException}. */
package org.trixel.model.error;

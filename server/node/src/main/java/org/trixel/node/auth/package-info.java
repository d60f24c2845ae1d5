/**
 * Who calls, and whether they may. {@link org.trixel.node.auth.AuthInterceptor} finds each call's
 * {@link org.trixel.node.auth.Principal}, and holds it to the {@link org.trixel.node.auth.AccessRole} of the method.
 */
package org.trixel.node.auth;

/** The primitives that partials and questions are made of. */
package org.trixel.compute.wire;

/** Makes every random test repeatable from one seed. Read {@link org.trixel.testing.RandomSearch} first. */
package org.trixel.testing;

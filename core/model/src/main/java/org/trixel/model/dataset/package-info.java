/** The definition of a dataset: its id, variables, geometry and halo. Start at {@link Dataset} and {@link Schema}. */
package org.trixel.model.dataset;

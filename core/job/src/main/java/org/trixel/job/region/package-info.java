/** The GeoJSON polygons by which a job may group, and exact point-in-polygon tests. Start at {@link RegionFile}. */
package org.trixel.job.region;

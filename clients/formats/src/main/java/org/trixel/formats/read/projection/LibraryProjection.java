package org.trixel.formats.read.projection;

import java.util.Optional;
import ucar.unidata.geoloc.LatLonPoint;
import ucar.unidata.geoloc.LatLonPointImpl;
import ucar.unidata.geoloc.ProjectionImpl;
import ucar.unidata.geoloc.ProjectionPoint;
import ucar.unidata.geoloc.ProjectionPointImpl;
import ucar.unidata.geoloc.projection.Mercator;

/**
 * One of netCDF-Java's projections.
 *
 * @param turn degrees to add to its longitudes
 */
record LibraryProjection(ProjectionImpl projection, double turn) implements InverseProjection {
    @Override
    public Position positionOf(double easting, double northing) {
        LatLonPoint point = projection.projToLatLon(new ProjectionPointImpl(easting, northing), new LatLonPointImpl());
        return new Position(point.getLatitude(), LatLonPointImpl.lonNormal(point.getLongitude() + turn));
    }

    @Override
    public Optional<Point> pointOf(Position position) {
        ProjectionPoint point = projection.latLonToProj(
                new LatLonPointImpl(position.latitude(), position.longitude() - turn), new ProjectionPointImpl());
        return Optional.of(new Point(point.getX(), point.getY()));
    }

    @Override
    public boolean isCylindrical() {
        return projection instanceof Mercator;
    }
}

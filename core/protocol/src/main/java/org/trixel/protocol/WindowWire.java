package org.trixel.protocol;

import org.trixel.mesh.Box;
import org.trixel.model.cells.CellWindow;
import org.trixel.protocol.v1.ExportWindow;

/** Converts a {@link CellWindow} to a protobuf message and back. Decoding refuses one that makes no sense. */
public final class WindowWire {
    private WindowWire() {}

    public static ExportWindow encode(CellWindow window) {
        Box region = window.region();
        return ExportWindow.newBuilder()
                .setTimes(ModelWire.encode(window.times()))
                .setSouth(region.south())
                .setNorth(region.north())
                .setWest(region.west())
                .setEast(region.east())
                .build();
    }

    public static CellWindow decode(ExportWindow message) {
        return new CellWindow(
                ModelWire.decode(message.getTimes()),
                new Box(message.getSouth(), message.getNorth(), message.getWest(), message.getEast()));
    }
}

package org.trixel.cli.tiles;

import java.util.List;
import java.util.Optional;
import org.trixel.cli.command.Choices;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.TileSelectionProto;
import picocli.CommandLine.Option;

/** The options with which {@code map} and {@code split} select tiles, by a trixel or a position, and by a time. */
final class SelectionOptions {
    @Option(names = "--trixel", paramLabel = "ID", description = "The tiles in or around this trixel, of any level.")
    Optional<Long> trixel = Optional.empty();

    @Option(names = "--at", paramLabel = "LAT,LON", split = ",", description = "The tiles that own this position.")
    List<Double> position = List.of();

    @Option(
            names = "--time",
            paramLabel = "TIME",
            arity = "1..2",
            description = "The tiles of an instant, or from a start to an end (excluded); ISO 8601.")
    List<String> time = List.of();

    @Option(names = "--timeless", description = "The tiles of masks and monthly data, instead of those of a time.")
    boolean isTimeless;

    @Option(
            names = "--tiles",
            paramLabel = "SIZE",
            description = "Only tiles of this size: base, long or longest. A split is of base tiles otherwise.")
    Optional<String> size = Optional.empty();

    TileSelectionProto selection() {
        if (isTimeless && !time.isEmpty()) {
            throw refusal("Give --time or --timeless, not both.");
        }
        TileSelectionProto.Builder selection = TileSelectionProto.newBuilder();
        trixel.ifPresent(selection::setTrixel);
        size.ifPresent(word ->
                selection.setSize(DatasetWire.encode(Choices.parse("size of tile", word, List.of(TileSize.values())))));
        if (!position.isEmpty()) {
            selection.setTrixel(finestTrixel());
        }
        if (isTimeless || !time.isEmpty()) {
            selection.setTimes(ModelWire.encode(isTimeless ? TimeRange.ALWAYS : times()));
        }
        return selection.build();
    }

    private long finestTrixel() {
        if (trixel.isPresent()) {
            throw refusal("Give --trixel or --at, not both.");
        }
        if (position.size() != 2 || !(Math.abs(position.get(0)) <= 90) || !Double.isFinite(position.get(1))) {
            throw refusal("--at takes a latitude from -90 to 90 and a longitude, as in --at 25.5,-80.");
        }
        return Htm.idOf(Microdegrees.round(position.get(0)), Microdegrees.longitude(position.get(1)), Trixel.MAX_LEVEL);
    }

    private TimeRange times() {
        long start = Calendar.STANDARD.parse(time.getFirst());
        long end = time.size() == 1 ? start + 1 : Calendar.STANDARD.parse(time.getLast());
        if (time.size() > 2 || start >= end) {
            throw refusal("--time takes an instant, or a start and a later end.");
        }
        return new TimeRange(start, end);
    }

    private static TrixelException refusal(String message) {
        return new TrixelException(ErrorCode.BAD_ARGUMENT, "%s", message);
    }
}

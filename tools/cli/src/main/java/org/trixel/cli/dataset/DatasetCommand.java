package org.trixel.cli.dataset;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.trixel.cli.command.Choices;
import org.trixel.cli.command.SnapshotOption;
import org.trixel.cli.mosaic.Mosaic;
import org.trixel.client.DatasetInfo;
import org.trixel.formats.read.FileReaders;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code trixel dataset}: creates a dataset from a sample file, widens its halo, and shows it. Only the
 * schema is read from the sample file; {@link IngestCommand} adds cells.
 */
@Command(
        name = "dataset",
        description = "Creates, alters, drops, lists and shows datasets, and says who may use them.",
        subcommands = {
            DatasetCommand.Create.class,
            DatasetCommand.Alter.class,
            DropCommand.class,
            RestoreCommand.class,
            RightsChangeCommands.Grant.class,
            RightsChangeCommands.Revoke.class,
            RightsChangeCommands.Restrict.class,
            RightsChangeCommands.Transfer.class,
            DatasetListCommand.class,
            DatasetCommand.Show.class
        })
public final class DatasetCommand {

    @Command(
            name = "create",
            description = {
                "Creates an empty dataset with a file's grid and variables.",
                "How the file is read is stored with the dataset, and holds for every ingest."
            })
    static final class Create extends NamedDatasetCommand {
        @Option(
                names = "--like",
                paramLabel = "FILE",
                required = true,
                description = "NetCDF, HDF5, Zarr or GRIB2. Its cells are not ingested.")
        Path like;

        /** As {@link IngestCommand#mosaic}. */
        @Option(
                names = "--mosaic",
                description =
                        "--like is a folder or a wildcard, whose files each have a rectangle of one timeless grid.")
        boolean mosaic;

        @Option(
                names = "--tiles",
                paramLabel = "SIZE",
                description =
                        "Pins the size of its tiles: base, long or longest. Otherwise the grid and the file's steps decide.")
        Optional<String> tiles = Optional.empty();

        @Mixin
        HaloOptions halo;

        @Mixin
        SampleOptions reader;

        @Override
        public void run() {
            Optional<TileSize> pinned =
                    tiles.map(word -> Choices.parse("size of tile", word, List.of(TileSize.values())));
            List<Path> files = mosaic ? Mosaic.Tiles.of(List.of(like)).files() : List.of(like);
            FileReaders.SampleFile sample = FileReaders.sample(files.getFirst(), reader.toReading());
            Schema schema = mosaic
                    ? Mosaic.schemaOf(
                            sample.schema(),
                            files,
                            file -> FileReaders.sample(file, reader.toReading()).schema())
                    : sample.schema();
            var dataset = new Dataset(
                            name, schema, halo.orDefault(), sample.reading().toMap())
                    .with(sample.metadata())
                    .with(pinned.orElse(TileSize.BASE));
            DatasetView view = request("Creating " + name, (client, _) -> {
                client.createDataset(
                        dataset, pinned.isPresent() ? Optional.empty() : Optional.of(sample.steps()), halo.force);
                return DatasetView.ofEmpty(
                        dataset.with(client.dataset(name).dataset().tileSize()));
            });
            sample.leftOut().forEach((path, reason) -> terminal().note("Left out %s: %s".formatted(path, reason)));
            terminal().answer(view, view::describe);
        }
    }

    @Command(
            name = "alter",
            description = {
                "Widens a dataset's halo, and returns when jobs can use it.",
                "If it is interrupted the widening stays pending: repeat it, give a narrower halo instead, or cancel it."
            })
    static final class Alter extends NamedDatasetCommand {
        @Mixin
        HaloOptions halo;

        @Option(names = "--cancel", description = "Cancel a widening that has not finished, and keep the usable halo.")
        boolean cancel;

        @Override
        public void run() {
            if (halo.isGiven() == cancel) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT, "Give --halo-km, --halo-time or both; or else --cancel alone.");
            }
            OptionalLong millimetres = halo.millimetres();
            DatasetInfo info = request("Altering the halo of " + name, (client, progress) -> {
                if (cancel) {
                    client.cancelWidening(name);
                } else {
                    client.widenHalo(name, millimetres, halo.millis(), halo.force, progress);
                }
                return client.dataset(name);
            });
            terminal().answer(DatasetView.of(info), () -> describeHalo(info.dataset()));
        }

        private static String describeHalo(Dataset dataset) {
            return "The halo of %s is %s.".formatted(dataset.name(), dataset.halo())
                    + (dataset.hasPendingWidening()
                            ? " A widening to %s is still pending.".formatted(dataset.ingestHalo())
                            : "");
        }
    }

    @Command(name = "show", description = "Shows what a dataset holds.")
    static final class Show extends NamedDatasetCommand {
        @Mixin
        SnapshotOption snapshot;

        @Override
        public void run() {
            DatasetView view = DatasetView.of(
                    request("Asking the catalog", (client, _) -> client.survey(Optional.of(name), snapshot.get()))
                            .getFirst());
            terminal().answer(view, view::describe);
        }
    }
}

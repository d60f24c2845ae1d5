package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The definition of a dataset, as the catalog keeps it: its name, schema and halo, but none of its cells. Immutable, so
 * a job or an ingest keeps the definition with which it began.
 *
 * @param halo how far jobs may reach into the dataset; every stored cell has been copied that far
 * @param ingestHalo the halo that new ingests must store; wider than {@code halo} only while a widening is pending
 * @param readerOptions how its files are to be read; only the readers give them a meaning
 * @param generation how many datasets of this name were dropped before it; the catalog sets it
 * @param cancelledWidenings how often a widening was cancelled: a fencing token against late commands of those
 *     widenings
 * @param tileSize by which its cells are cut; it never changes
 */
public record Dataset(
        String name,
        Schema schema,
        Halo halo,
        Halo ingestHalo,
        Map<String, String> readerOptions,
        int generation,
        int cancelledWidenings,
        DatasetMetadata metadata,
        TileSize tileSize) {
    public Dataset {
        if (!DatasetId.isName(name)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' cannot name a dataset. Use up to 128 letters, digits and _, and do not start with a digit.",
                    name);
        }
        checkArgument(ingestHalo.covers(halo), "Ingests must store the halo that jobs rely on");
        if (tileSize != TileSize.BASE && (schema.isTimeless() || schema.geometry() instanceof Geometry.Swath)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Only a grid with time steps can have %s tiles. Create '%s' with base tiles.",
                    tileSize.label(),
                    name);
        }
    }

    public Dataset(String name, Schema schema, Halo halo, Map<String, String> readerOptions) {
        this(name, schema, halo, halo, readerOptions, 0, 0, DatasetMetadata.NONE, TileSize.BASE);
    }

    public Dataset with(DatasetMetadata metadata) {
        return new Dataset(
                name, schema, halo, ingestHalo, readerOptions, generation, cancelledWidenings, metadata, tileSize);
    }

    public Dataset with(TileSize size) {
        return new Dataset(
                name, schema, halo, ingestHalo, readerOptions, generation, cancelledWidenings, metadata, size);
    }

    /** As the catalog keeps it: see {@link RectilinearGrid#withoutUsualBounds}. */
    public Dataset withoutUsualBounds() {
        Schema kept =
                schema.geometry() instanceof RectilinearGrid grid ? schema.with(grid.withoutUsualBounds()) : schema;
        return new Dataset(
                name, kept, halo, ingestHalo, readerOptions, generation, cancelledWidenings, metadata, tileSize);
    }

    /** Whether a widening has begun, and is neither finished nor cancelled. It may be that no node is working on it. */
    public boolean hasPendingWidening() {
        return !ingestHalo.equals(halo);
    }

    /** The error for a request whose widening another request has cancelled. */
    public TrixelException wideningCancelled() {
        return new TrixelException(
                ErrorCode.WIDENING_CANCELLED,
                "The widening was cancelled by another 'dataset alter'. The halo of dataset '%s' is %s.",
                name,
                halo);
    }

    public DatasetId id() {
        return new DatasetId(name, generation);
    }
}

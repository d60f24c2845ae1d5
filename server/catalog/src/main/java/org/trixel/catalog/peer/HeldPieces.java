package org.trixel.catalog.peer;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Ties the pieces on a node's disk to their federation. Any other catalog would take them for the remains of ingests that
 * never committed, and have them swept. So the federation's {@link CatalogLineage#origin} is kept in a file beside the
 * pieces, where it outlives the loss of the catalog's folder.
 *
 * @param exist whether the disk had any as the node started
 * @param disks the listed disks, which keep copies of the file
 */
public record HeldPieces(boolean exist, Path originFile, List<Path> disks) {
    /** Whether this disk has belonged to another federation. */
    public boolean areForeignTo(Bootstrap bootstrap) {
        return new DurableFile(originFile)
                .read(Bootstrap.parser())
                .filter(owner -> !owner.getId().equals(CatalogLineage.origin(bootstrap)))
                .isPresent();
    }

    /**
     * To be called before the node takes part in a catalog.
     *
     * @throws TrixelException if there are pieces of another federation
     */
    public void claimFor(Bootstrap bootstrap) {
        DurableFile file = new DurableFile(originFile);
        Bootstrap first =
                Bootstrap.newBuilder().setId(CatalogLineage.origin(bootstrap)).build();
        Optional<Bootstrap> owner = file.read(Bootstrap.parser());
        if (owner.equals(Optional.of(first))) {
            return;
        }
        if (exist && owner.isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The pieces in %s belong to another federation than the one now running, which would erase them. To"
                            + " join this one, move %s away and start the node again.",
                    Stream.concat(Stream.of(originFile.getParent()), disks.stream())
                            .map(String::valueOf)
                            .collect(Collectors.joining(", ")),
                    disks.isEmpty() ? "that folder" : "all that is in those folders");
        }
        file.write(first);
    }
}

package org.trixel.catalog.state.commands;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.catalog.state.tables.AuthorRights;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.state.tables.JobListing;
import org.trixel.catalog.state.tables.JobTable;
import org.trixel.catalog.state.tables.RightsTable;
import org.trixel.catalog.state.tables.SaveTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.UserTable;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.GrantRecord;
import org.trixel.catalog.v1.OwnerRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.RightsChange;
import org.trixel.protocol.v1.User;

/**
 * Holds each command to its author's rights, and applies the commands that change those. The node that took the call has
 * checked them too, but it may have been behind, or the call may have lasted for hours. Here a change of rights and a write
 * are ordered by the log, so no write takes effect after the revocation of its right. An instance serves one entry.
 */
final class RightsCommands {
    private static final Author NOBODY =
            Author.newBuilder().setUser(UserNames.SHARED).build();

    private final StateTransition transition;
    private final DatasetCommands datasets;
    private final UserTable users;
    private final RightsTable rights;
    private final Command command;
    private final Author author;

    RightsCommands(StateTransition transition, DatasetCommands datasets, UserTable users, Command command) {
        this.transition = transition;
        this.datasets = datasets;
        this.users = users;
        this.command = command;
        rights = new RightsTable(transition.store());
        author = command.hasAuthor() ? command.getAuthor() : NOBODY;
    }

    void checkAuthor() {
        if (command.hasAuthor() && !isByAuthority()) {
            var _ = users.active(author.getUser(), author.getTimeMillis());
            if (users.require(author.getUser()).getRevivedAt() > Math.max(0, author.getSeenIndex())) {
                throw new TrixelException(
                        ErrorCode.BAD_TOKEN, "The token had expired when this request was made. Repeat it.");
            }
        }
        if (!transition.hasUsers() || isByAuthority() || isOperator()) {
            return;
        }
        if (derivesRights() && command.hasAuthor()) {
            checkRole();
        }
        if (!isNodesOwnCancellation()) {
            datasetWritten().ifPresent(dataset -> rights.checkWrite(author.getUser(), dataset, author.getSeenIndex()));
        }
    }

    /** It has shown a certificate, and is no user. */
    private boolean isByAuthority() {
        return command.hasJoin()
                || (derivesRights()
                        && (command.hasNote() || command.getChangeUser().hasAdd())
                        && author.getUser().equals(UserNames.AUTHORITY));
    }

    private boolean derivesRights() {
        return Feature.AUTHOR_RIGHTS.isIn(transition.head().getFormat());
    }

    private boolean isOperator() {
        return derivesRights() && command.hasAuthor()
                ? new AuthorRights(author, users, rights).isOperator()
                : author.getIsOperator();
    }

    private void checkRole() {
        switch (NeededRight.of(command.getKindCase())) {
            case OPERATOR -> throw UserTable.noOperator();
            case WRITER -> {
                if (users.require(author.getUser()).getUser().getRole() == User.Role.READ) {
                    throw new TrixelException(
                            ErrorCode.FORBIDDEN,
                            "User '%s' has the role 'read', which changes no dataset.",
                            author.getUser());
                }
            }
            case OWN_JOB ->
                JobTable.named(transition.store(), new JobId(command.getCancelJob()))
                        .ifPresent(job -> JobListing.checkMayCancel(author.getUser(), job));
            case NONE -> {}
        }
    }

    /** That of a widening whose author has lost the right to finish it. */
    private boolean isNodesOwnCancellation() {
        Command.Widen widen = command.getBeginWidening();
        return derivesRights()
                && !command.hasAuthor()
                && command.hasBeginWidening()
                && datasets.current(DatasetId.parse(widen.getDataset()))
                        .halo()
                        .equals(ModelWire.decode(widen.getHalo()));
    }

    /** Leaves out the jobs that their authors may not run. */
    Command.Confirm permittedJobs() {
        return command.getConfirm().toBuilder()
                .clearJobs()
                .addAllJobs(command.getConfirm().getJobsList().stream()
                        .filter(this::isPermitted)
                        .toList())
                .build();
    }

    private boolean isPermitted(Command.Job job) {
        try {
            if (job.hasAuthor()) {
                new AuthorRights(job.getAuthor(), users, rights).checkMayRun(job.getRecord());
            }
            return true;
        } catch (TrixelException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return false;
        }
    }

    private Optional<DatasetId> datasetWritten() {
        return switch (command.getKindCase()) {
            case COMMIT -> Optional.of(DatasetId.parse(command.getCommit().getDataset()));
            case COMMIT_PAGES ->
                BulkIngestTable.of(
                                transition.store(),
                                UUID.fromString(command.getCommitPages().getIngest()))
                        .map(bulk -> DatasetId.parse(bulk.getDataset()));
            case DELETE ->
                Optional.ofNullable(datasets.byName().get(command.getDelete().getDataset()))
                        .map(Dataset::id);
            case BEGIN_WIDENING ->
                Optional.of(DatasetId.parse(command.getBeginWidening().getDataset()));
            case FINISH_WIDENING ->
                derivesRights() && command.hasAuthor()
                        ? Optional.of(
                                DatasetId.parse(command.getFinishWidening().getDataset()))
                        : Optional.empty();
            default -> Optional.empty();
        };
    }

    /** @param kept all datasets that take room */
    void checkShare(Dataset created, List<Dataset> kept) {
        if (derivesRights() && !users.hasOnlyShared()) {
            DatasetCheck.checkShare(
                    created,
                    kept,
                    author.getUser(),
                    dataset -> rights.ownerOf(dataset.id()).getOwner().equals(author.getUser()));
        }
    }

    /** Gives a new dataset to the author, within their quota. */
    void own(DatasetId created) {
        if (!transition.hasUsers()) {
            return;
        }
        checkQuota(users.require(author.getUser()).getUser());
        put(created, OwnerRecord.newBuilder().setOwner(author.getUser()));
    }

    /** It counts for its owner's quota again. A change that was asked for earlier may have been meant for a namesake. */
    void noteRestored(DatasetId dataset) {
        if (derivesRights()) {
            OwnerRecord owner = rights.ownerOf(dataset);
            checkQuota(users.require(owner.getOwner()).getUser());
            put(dataset, owner.toBuilder());
        }
    }

    private void checkQuota(User user) {
        if (user.hasMaxDatasets()
                && datasets.byName().size() >= user.getMaxDatasets()
                && ownedBy(user) >= user.getMaxDatasets()) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "User '%s' has a quota of %d datasets, and owns that many. Ask an operator to drop or transfer one.",
                    user.getName(),
                    user.getMaxDatasets());
        }
    }

    private long ownedBy(User user) {
        return datasets.byName().values().stream()
                .filter(dataset -> rights.ownerOf(dataset.id()).getOwner().equals(user.getName()))
                .count();
    }

    long change(RightsChange change) {
        return RequestIds.once(transition, change.getId(), () -> {
            DatasetId dataset = guarded(change.getDataset());
            if (!isOperator()) {
                rights.checkOwner(author.getUser(), dataset);
            }
            OwnerRecord.Builder owner = rights.ownerOf(dataset).toBuilder();
            if (owner.getChangedAt() > change.getSeenIndex()) {
                throw new TrixelException(
                        ErrorCode.WRITE_CONFLICT,
                        "The rights to dataset '%s' were changed meanwhile. Repeat the command if need be.",
                        dataset.name());
            }
            switch (change.getKindCase()) {
                case GRANT -> grant(dataset, change.getGrant());
                case RESTRICTED -> owner.setIsRestricted(change.getRestricted());
                case NEW_OWNER -> transfer(owner, change.getNewOwner());
                case KIND_NOT_SET -> throw new IllegalArgumentException("it changes nothing");
            }
            put(dataset, owner);
            // Another attempt at its first save would create it again without these rights.
            UnsavedDatasets.forget(transition, dataset);
            transition.noteAccessChanged();
            return 0;
        });
    }

    /** The rights to a dropped dataset still guard its jobs and what was saved from it. It is named by {@link RightsTable#nameOfDropped}. */
    private DatasetId guarded(String name) {
        if (!derivesRights() || datasets.byName().containsKey(name)) {
            return datasets.named(name).id();
        }
        int latest = DropTable.nextGeneration(transition.store(), name) - 1;
        Stream<DatasetId> inputs = datasets.byName().values().stream()
                .flatMap(saved -> new SaveTable(transition.store()).withInputs(saved.id()).stream());
        return inputs.filter(input -> (input.name().equals(name) && input.generation() == latest)
                        || RightsTable.nameOfDropped(input).equals(name))
                .findFirst()
                .or(() -> DropTable.uncleared(transition.store()).stream()
                        .filter(dropped -> RightsTable.nameOfDropped(dropped).equals(name))
                        .findFirst())
                .orElseGet(() -> datasets.named(name).id());
    }

    /** An owner who could do this could escape a quota, and use up another's. */
    private void transfer(OwnerRecord.Builder owner, String name) {
        if (!isOperator()) {
            throw new TrixelException(ErrorCode.FORBIDDEN, "Only an operator may give a dataset to another owner.");
        }
        User user = users.require(name).getUser();
        if (user.getIsRevoked() || user.getRole() == User.Role.READ) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "User '%s' %s, and so cannot own a dataset.",
                    name,
                    user.getIsRevoked() ? "has been revoked" : "may only read");
        }
        if (!owner.getOwner().equals(name)) {
            checkQuota(user);
            owner.setOwner(name).setTransferredAt(transition.head().getIndex());
        }
    }

    private void grant(DatasetId dataset, RightsChange.Grant grant) {
        boolean isRevoked = users.require(grant.getUser()).getUser().getIsRevoked();
        StoreKey key = CatalogTable.GRANTS.key.and(dataset).and(grant.getUser());
        if (grant.getRight() == RightsChange.Right.NONE) {
            transition.pendingWrites().remove(key);
        } else if (isRevoked) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "User '%s' has been revoked, so a grant would do nothing.",
                    grant.getUser());
        } else if (rights.grantOf(dataset, grant.getUser())
                .filter(row -> row.getGrant().equals(grant))
                .isEmpty()) {
            transition
                    .pendingWrites()
                    .put(
                            key,
                            GrantRecord.newBuilder()
                                    .setGrant(grant)
                                    .setSince(transition.head().getIndex())
                                    .build());
        }
    }

    private void put(DatasetId dataset, OwnerRecord.Builder owner) {
        transition
                .pendingWrites()
                .put(
                        CatalogTable.OWNERS.key.and(dataset),
                        owner.setChangedAt(transition.head().getIndex()).build());
    }
}

package org.trixel.catalog.state.commands;

import java.util.Optional;
import java.util.UUID;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.RightsTable;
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
import org.trixel.model.user.UserNames;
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
        boolean isAuthoritys = command.hasJoin()
                || (command.hasNote()
                        && author.getUser().equals(UserNames.AUTHORITY)
                        && transition.head().getFormat() >= 8);
        if (command.hasAuthor() && !isAuthoritys) {
            var _ = users.active(author.getUser(), author.getTimeMillis());
            if (users.require(author.getUser()).getRevivedAt() > Math.max(0, author.getSeenIndex())) {
                throw new TrixelException(
                        ErrorCode.BAD_TOKEN, "The token had expired when this request was made. Repeat it.");
            }
        }
        if (transition.hasUsers() && !author.getIsOperator()) {
            datasetWritten().ifPresent(dataset -> rights.checkWrite(author.getUser(), dataset, author.getSeenIndex()));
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
            default -> Optional.empty();
        };
    }

    /** Gives a new dataset to the author, within their quota. */
    void own(DatasetId created) {
        if (!transition.hasUsers()) {
            return;
        }
        checkQuota(users.require(author.getUser()).getUser());
        put(created, OwnerRecord.newBuilder().setOwner(author.getUser()));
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
            DatasetId dataset = datasets.named(change.getDataset()).id();
            if (!author.getIsOperator()) {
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
            transition.noteAccessChanged();
            return 0;
        });
    }

    /** An owner who could do this could escape a quota, and use up another's. */
    private void transfer(OwnerRecord.Builder owner, String name) {
        if (!author.getIsOperator()) {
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

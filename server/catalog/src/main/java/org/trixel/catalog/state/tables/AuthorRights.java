package org.trixel.catalog.state.tables;

import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.UserRecord;
import org.trixel.model.dataset.DatasetId;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.User;

/** What the author of a command may do, as of one state of the catalog. It takes no node's word for that. */
public record AuthorRights(Author author, UserTable users, RightsTable rights) {

    /** Refuses a token that is revoked, expired or replaced. */
    public User user() {
        // A node that had not yet heard of this format names no token. It can only have known one from before.
        long token = author.hasTokenIndex()
                ? author.getTokenIndex()
                : Math.min(
                        users.named(author.getUser())
                                .map(UserRecord::getAddedAt)
                                .orElse(0L),
                        Math.max(0, author.getSeenIndex()));
        return users.active(author.getUser(), token, author.getTimeMillis());
    }

    public boolean isOperator() {
        return user().getRole() == User.Role.OPERATOR
                || (author.getIsOperator() && users.mayUseOperatorToken(author.getUser(), author.getTimeMillis()));
    }

    public void checkMayRun(JobRecord job) {
        if (!isOperator()) {
            job.getDatasetsList().forEach(dataset -> rights.checkRead(author.getUser(), DatasetId.parse(dataset)));
        }
    }
}

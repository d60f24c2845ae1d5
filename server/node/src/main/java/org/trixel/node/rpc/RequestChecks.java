package org.trixel.node.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.AlterRequest;
import org.trixel.protocol.v1.CompactionRequest;
import org.trixel.protocol.v1.CreateRequest;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.DropRequest;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.IngestRequest;
import org.trixel.protocol.v1.MapRequest;
import org.trixel.protocol.v1.MembersRequest;
import org.trixel.protocol.v1.RecoverRequest;
import org.trixel.protocol.v1.RetainRequest;
import org.trixel.protocol.v1.SplitRequest;
import org.trixel.protocol.v1.SplittingRequest;
import org.trixel.protocol.v1.SubmitRequest;
import org.trixel.protocol.v1.TileProto;
import org.trixel.protocol.v1.TimeRangeProto;

/**
 * Validates the form of a client's request before its handler sees it: ids, durations, names and the lengths of lists.
 * The handlers and the catalog check whatever depends on the federation's state, and the meaning of a dataset, a job or
 * cells.
 */
final class RequestChecks {
    /** One spelling only, since ids are also compared as text. */
    private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    /** Well within what a long holds in nanoseconds. */
    private static final Duration MAX_DURATION = Duration.ofDays(36_500);

    private static final int MAX_NAME_LENGTH = 1024;
    private static final int MAX_NAMES = 4096;
    private static final int MAX_TILES_TO_SPLIT = 1000;
    private static final int MAX_DONE_CHUNKS = 1 << 18;

    private RequestChecks() {}

    /** @throws TrixelException {@code BAD_ARGUMENT}, or what the model's own types refuse a value with */
    static void check(Object request) {
        try {
            checkFields(request);
        } catch (IllegalArgumentException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "The request is not valid. %s.", e.getMessage());
        }
    }

    private static void checkFields(Object message) {
        switch (message) {
            case CompactionRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkDuration("quiet_millis", request.getChange().getQuietMillis());
            }
            case MembersRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkCount("names", request.getNamesCount(), MAX_NAMES);
                request.getNamesList().forEach(name -> checkName("names", name));
            }
            case RecoverRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkId("id", request.getId());
                checkCount("lost", request.getLostCount(), MAX_NAMES);
                request.getLostList().forEach(name -> checkName("lost", name));
            }
            case CreateRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkId("id", request.getId());
            }
            case AlterRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkName("dataset", request.getDataset());
                checkArgument(
                        request.getHaloMillimetres() >= 0 && request.getHaloMillis() >= 0, "A halo cannot be negative");
                ModelWire.decode(request.getSeen().getIngestHalo());
            }
            case DescribeRequest request -> {
                checkName("after", request.getAfter());
                checkTimeout(request.getTimeoutMillis());
                checkName("dataset", request.getDataset());
            }
            case DropRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkId("id", request.getId());
                checkName("dataset", request.getDataset());
            }
            case RetainRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkDuration("versions_millis", request.getWanted().getVersionsMillis());
                checkDuration("jobs_millis", request.getWanted().getJobsMillis());
            }
            case DeleteRequest request -> checkDelete(request);
            case MapRequest request -> checkTimes(request.getSelection().getTimes());
            case SplitRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkCount("tiles", request.getTilesCount(), MAX_TILES_TO_SPLIT);
                request.getTilesList().forEach(RequestChecks::checkTile);
            }
            case SplittingRequest request -> {
                checkTimeout(request.getTimeoutMillis());
                checkDuration("floor_load_millis", request.getChange().getFloorLoadMillis());
                checkDuration("interval_millis", request.getChange().getIntervalMillis());
            }
            case SubmitRequest request -> checkSubmission(request);
            case FetchRequest request -> checkFetch(request);
            case IngestRequest request -> checkIngest(request.getStart());
            default -> {}
        }
    }

    private static void checkIngest(IngestRequest.Start start) {
        checkTimeout(start.getTimeoutMillis());
        checkName("dataset", start.getDataset());
        checkName("user", start.getUser());
        checkArgument(start.getMaxCells() >= 0, "'max_cells' cannot be negative");
        if (!start.getEarlierAttempt().isEmpty()) {
            checkId("earlier_attempt", start.getEarlierAttempt());
        }
    }

    private static void checkDelete(DeleteRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("id", request.getId());
        checkName("dataset", request.getDataset());
        checkArgument(request.hasSteps() || request.hasGranule(), "Give the steps or the granule to delete");
        checkTimes(request.getSteps());
        checkName("granule", request.getGranule());
    }

    private static void checkSubmission(SubmitRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkId("id", request.getId());
    }

    private static void checkFetch(FetchRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkDuration("catalog_timeout_millis", request.getCatalogTimeoutMillis());
        checkDuration("age_millis", request.getAgeMillis());
        if (request.hasSubmission()) {
            checkSubmission(request.getSubmission());
            checkArgument(
                    request.getJob().isEmpty()
                            || request.getJob().equals(request.getSubmission().getId()),
                    "'job' must be empty, or the id of the 'submission'");
        } else {
            checkId("job", request.getJob());
        }
        checkCount("done_chunks", request.getDoneChunksCount(), MAX_DONE_CHUNKS);
        request.getDoneChunksList().forEach(chunk -> checkArgument(chunk >= 0, "'done_chunks' cannot be negative"));
    }

    private static void checkId(String field, String id) {
        checkArgument(
                UUID.matcher(id).matches(),
                "'%s' must be a UUID in lower case, such as 123e4567-e89b-42d3-a456-426614174000, not '%s'",
                field,
                Ascii.truncate(id, 64, "..."));
    }

    private static void checkTimeout(long millis) {
        checkDuration("timeout_millis", millis);
    }

    private static void checkDuration(String field, long millis) {
        checkArgument(
                millis >= 0 && millis <= MAX_DURATION.toMillis(),
                "'%s' must lie between 0 and %s days, and %s ms does not",
                field,
                MAX_DURATION.toDays(),
                millis);
    }

    private static void checkName(String field, String name) {
        checkArgument(name.length() <= MAX_NAME_LENGTH, "'%s' may have %s characters at most", field, MAX_NAME_LENGTH);
    }

    private static void checkCount(String field, int count, int max) {
        checkArgument(count <= max, "'%s' may have %s entries at most, not %s", field, max, count);
    }

    private static void checkTile(TileProto tile) {
        ModelWire.decode(tile);
        checkTimes(tile.getPeriod());
    }

    private static void checkTimes(TimeRangeProto times) {
        checkArgument(
                TimeRange.ALWAYS.contains(ModelWire.decode(times)), "Times must lie within 2^60 ms of the year 1970");
    }
}

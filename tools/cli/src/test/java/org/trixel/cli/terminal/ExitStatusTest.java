package org.trixel.cli.terminal;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;

/** Scripts rely on the names of the error codes and on their exit statuses. */
class ExitStatusTest {
    @Test
    void everyCodeKeepsItsStatus() {
        Map<Integer, String> codes = Arrays.stream(ErrorCode.values())
                .collect(groupingBy(code -> Terminal.exitStatusOf(code.kind()), mapping(Enum::name, joining(" "))));

        assertThat(codes).containsOnlyKeys(1, 2, 3);
        assertThat(codes.get(1))
                .isEqualTo("STALE_INGEST STALE_MAP WIDENING_CANCELLED CORRUPT_DATA IO_FAILURE CANCELLED INTERNAL");
        assertThat(codes.get(2))
                .isEqualTo("BAD_ARGUMENT BAD_FILE BAD_JOB BAD_TOKEN FORBIDDEN BAD_PIECE UNKNOWN_DATASET UNKNOWN_JOB"
                        + " JOB_CANCELLED UNKNOWN_SNAPSHOT EXPIRED_SNAPSHOT DATASET_EXISTS SCHEMA_MISMATCH"
                        + " HALO_TOO_NARROW LIMIT_EXCEEDED");
        assertThat(codes.get(3))
                .isEqualTo("DATA_UNAVAILABLE CATALOG_UNAVAILABLE TOO_FEW_COPIES DISK_FULL NODE_UNREACHABLE OVERLOADED"
                        + " WRITE_CONFLICT");
    }

    @Test
    void exactlyTheRefusalsExitWith2() {
        assertThat(ErrorCode.values()).allMatch(code -> code.isRefusal() == (Terminal.exitStatusOf(code.kind()) == 2));
    }
}

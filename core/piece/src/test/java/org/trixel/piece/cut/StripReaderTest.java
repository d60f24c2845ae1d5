package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.FloatArrayPool;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Several threads share a source that is not thread-safe, and that reuses its arrays. */
class StripReaderTest {
    private static final int ROWS = 2000;
    private static final int COLUMNS = 500;

    private final FloatArrayPool spares = new FloatArrayPool();
    private final List<Integer> rowsRead = new ArrayList<>();
    private final AtomicInteger intact = new AtomicInteger();
    private int damagedRow = -1;

    @Test
    void eachStripIsReadOnceInOrderAndStaysIntactWhileItIsUsed() {
        readAll();
        assertThat(rowsRead).isEqualTo(IntStream.range(0, ROWS).boxed().toList());
        assertThat(intact).hasValue(ROWS);
    }

    @Test
    void nothingIsReadAfterAFailureWhichReachesTheCallerAsItWas() {
        damagedRow = ROWS / 2;
        assertThatThrownBy(this::readAll).isInstanceOf(TrixelException.class).hasMessage("Damaged.");
        assertThat(rowsRead).hasSize(damagedRow + 1);
    }

    private void readAll() {
        List<RowStrip> strips = IntStream.range(0, ROWS)
                .mapToObj(row -> new RowStrip(new SourceBand(row, 1), 0, 0))
                .toList();
        StripReader reader = new StripReader(source(), 0, 0, COLUMNS, strips);
        ParallelLoop.alongside(
                3,
                ROWS * COLUMNS,
                () -> reader.forEach((strip, values) -> {
                    if (IntStream.range(0, COLUMNS)
                            .allMatch(
                                    cell -> values.stored(cell) == strip.rows().firstRow())) {
                        intact.incrementAndGet();
                    }
                }));
    }

    private CellSource source() {
        return (CellSource) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CellSource.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "read" -> read((int) arguments[2]);
                    case "recycle" -> {
                        spares.recycle((LayerValues) arguments[0]);
                        yield null;
                    }
                    default -> "source";
                });
    }

    private LayerValues read(int row) {
        rowsRead.add(row);
        if (row == damagedRow) {
            throw new TrixelException(ErrorCode.BAD_FILE, "Damaged.");
        }
        float[] values = spares.obtain(COLUMNS);
        Arrays.fill(values, row);
        return new LayerValues.Floats(values, Packing.NONE);
    }
}

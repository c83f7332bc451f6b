package io.tidemark.bench.workload;

import io.tidemark.core.ErrorCode;
import java.util.List;
import java.util.Locale;

/** Everything that decides the bytes of a benchmark table's first files. */
public record TableShape(long seed, long rows, int rowsPerFile, Width width, Key key, Ids ids) {
    public enum Width {
        NARROW,
        WIDE,
        /** Wide, and spread over days. A row's payload follows from its place in its file, so files can share it. */
        CUSTOMER
    }

    /** The record key. With {@code COMPOSITE} and {@code NONE} a shipment has six events. */
    public enum Key {
        SHIPMENT,
        COMPOSITE,
        NONE
    }

    public enum Ids {
        UUID,
        PREFIXED,
        INTEGER
    }

    public TableShape {
        if (rows < 1 || rowsPerFile < 1) {
            throw ErrorCode.INVALID.error(
                    "Invalid table of " + rows + " rows, " + rowsPerFile + " a file: both must be at least 1");
        }
    }

    public int files() {
        return Math.toIntExact(Math.ceilDiv(rows, rowsPerFile));
    }

    /** Differs between any two shapes, so that their files can share a folder. */
    public String name() {
        return (width + "-" + key + "-" + ids + "-" + rows + "x" + rowsPerFile + "-seed" + seed)
                .toLowerCase(Locale.ROOT);
    }

    public List<String> keyColumns() {
        return switch (key) {
            case SHIPMENT -> List.of(Rows.SHIPMENT_ID);
            case COMPOSITE -> List.of(Rows.SHIPMENT_ID, Rows.EVENT_SEQ);
            case NONE -> List.of();
        };
    }
}

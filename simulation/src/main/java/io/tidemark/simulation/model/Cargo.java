package io.tidemark.simulation.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a writer put into one part or one file of its own.
 *
 * @param name the part's token, or the file's URI
 * @param rows for deletes, the keys
 * @param columns how many its writer gave
 * @param basis no instant that a writer or a server can have seen for it is earlier
 */
public record Cargo(String name, Kind kind, List<List<@Nullable Object>> rows, int columns, long basis) {
    public enum Kind {
        ROWS,
        DELETES,
        FILE
    }
}

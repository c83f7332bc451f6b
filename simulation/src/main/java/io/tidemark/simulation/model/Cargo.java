package io.tidemark.simulation.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a writer put into one part or one file of its own.
 *
 * @param name the part's token, or the file's URI
 * @param rows for deletes, the keys, each followed by any value of {@code latest_by}
 * @param columns how many its writer gave
 * @param basis no instant that a writer or a server can have seen for it is earlier
 * @param named for updates, the positions of the columns that they set
 */
public record Cargo(
        String name, Kind kind, List<List<@Nullable Object>> rows, int columns, long basis, List<Integer> named) {
    public enum Kind {
        ROWS,
        DELETES,
        UPDATES,
        FILE
    }

    Cargo with(List<List<@Nullable Object>> some) {
        return new Cargo(name, kind, some, columns, basis, named);
    }
}

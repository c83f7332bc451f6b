package io.tidemark.engine.columns;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Guards one table's times of day, where an earlier release may have kept another unit than microseconds. */
public interface TimeUnits {
    TimeUnits MICROSECONDS = new TimeUnits() {};

    /** With the value "true", the owner says that the plain numbers of earlier releases are in the imported files' unit. */
    String CONFIRMED = "tidemark.times-confirmed";

    /** Throws if one of the columns, or the record key, holds several units at that instant. */
    default void checkRead(TableState table, long instant, Stream<Column> columns) {
        mixture(table, instant, columns).ifPresent(why -> {
            throw ErrorCode.INVALID.error(why);
        });
    }

    /** Why {@link #checkRead} would throw. */
    default Optional<String> mixture(TableState table, long instant, Stream<Column> columns) {
        return Optional.empty();
    }

    /** Throws if new times in these fields, which become microseconds, would join others of another unit. */
    default void checkAdded(TableState table, String source, Collection<String> fields) {}

    /** The properties that must be set before these files are rewritten, which leaves only their numbers. */
    default Map<String, String> notesFor(TableState table, List<DataFile> inputs) {
        return Map.of();
    }
}

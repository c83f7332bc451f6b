package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.SourceHistory;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.LatestRead;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The table that one request reads. An instant means nothing to the next table of the name, so the request stays with one. */
final class ReadTarget {
    private static final int ATTEMPTS = 4;

    private final Server server;
    private final String name;
    private @Nullable TableState chosen;
    private boolean snapshotNamed;
    private @Nullable Schema schemaBefore;
    private Optional<Long> snapshotRead = Optional.empty();

    ReadTarget(Server server, String name) {
        this.server = server;
        this.name = name;
    }

    /** From this call on, a read gets {@code not_found} if the table is dropped. */
    TableState table() {
        if (chosen == null) {
            chosen = server.table(name);
        }
        return chosen;
    }

    /** For a read that has begun, and so has brought the known state up to date. */
    TableState justRead() {
        return (chosen == null ? server.reader(name) : server.reader(chosen))
                .source()
                .known();
    }

    /** The table as a read with these options would find it. */
    TableState stateFor(ReadOptions options) {
        return CurrentTable.call(
                server, name, () -> server.reader(name).source().within(options.maxLag()));
    }

    /** @param maxLag how far a followed table may be behind its source, or null for a read of an earlier instant */
    <T> T read(@Nullable Duration maxLag, Function<TableReader, T> question) {
        if (chosen != null) {
            return ask(server.reader(chosen), maxLag, question);
        }
        return CurrentTable.call(server, name, () -> ask(server.reader(name), maxLag, question));
    }

    /** The request names a snapshot or a time, so it means the columns of then. */
    void noteSnapshotNamed() {
        snapshotNamed = true;
    }

    /**
     * As {@link #read}, for a question about values. It is asked again if a followed table was changing its columns, and fails if its
     * snapshot had other columns of these names.
     *
     * @param columns null for all
     * @param index null for a scan
     */
    <T> T readValues(
            ReadOptions options,
            @Nullable List<String> columns,
            @Nullable String index,
            BiFunction<TableReader, ReadOptions, T> question,
            ToLongFunction<T> instantOf) {
        return readNamed(options, () -> columns, index, question, instantOf);
    }

    /** The same, for a question that learns its columns as it is asked. */
    <T> T readNamed(
            ReadOptions options,
            Supplier<@Nullable List<String>> columns,
            @Nullable String index,
            BiFunction<TableReader, ReadOptions, T> question,
            ToLongFunction<T> instantOf) {
        boolean latest = options.at() == null && options.after() == null;
        for (int attempt = 1; attempt <= ATTEMPTS; attempt++) {
            ReadOptions asked = (attempt == 1 ? options : options.withMaxLag(Duration.ZERO)).upToSource();
            T answer = read(null, reader -> {
                schemaBefore = reader.source().known().schema();
                return question.apply(reader, asked);
            });
            boolean stands = false;
            try {
                stands = stands(instantOf.applyAsLong(answer), latest, columns.get(), index);
            } finally {
                if (!stands && answer instanceof Answer rows) {
                    rows.close();
                }
            }
            if (stands) {
                return answer;
            }
        }
        throw ErrorCode.UNAVAILABLE.error(
                "The source of table '" + name + "' keeps changing its columns. Repeat the read.");
    }

    /** The source's snapshot whose values were read. */
    Optional<Long> snapshotRead() {
        return snapshotRead;
    }

    private boolean stands(long instant, boolean latest, @Nullable List<String> columns, @Nullable String index) {
        SourceHistory source = server.source(table()).history();
        if (!source.wasFollowedWhenRead()) {
            return true;
        }
        if (latest && source.hasNewerColumnsThan(instant)) {
            return false;
        }
        source.requireReadable(columns);
        if (!latest) {
            source.requireSameColumns(instant, snapshotNamed, columns, index);
        }
        try {
            snapshotRead = source.snapshotAt(instant);
        } catch (TidemarkException e) {
            throw latest ? LatestRead.failure(e) : e;
        }
        // The notes that were just checked are about the present columns.
        return justRead().schema().equals(schemaBefore);
    }

    private <T> T ask(TableReader reader, @Nullable Duration maxLag, Function<TableReader, T> question) {
        TableState table = reader.source().known();

        if (maxLag != null) {
            server.source(table).catchUpWithin(maxLag);
        } else if (Following.lacksDeletes(table)) {
            server.source(table).catchUp();
        }
        T answer = question.apply(reader);
        chosen = table;
        return answer;
    }
}

package io.tidemark.node.api;

import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The table that one request reads. An instant means nothing to the next table of the name, so the request stays with one. */
final class ReadTarget {
    private final Server server;
    private final String name;
    private @Nullable TableState chosen;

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

    /** @param maxLag how far a followed table may be behind its source, or null for a read of an earlier instant */
    <T> T read(@Nullable Duration maxLag, Function<TableReader, T> question) {
        if (chosen != null) {
            return ask(server.reader(chosen), maxLag, question);
        }
        return CurrentTable.call(server, name, () -> ask(server.reader(name), maxLag, question));
    }

    /** The source's snapshot at an instant that has just been read. */
    Optional<Long> snapshotAt(long instant) {
        return server.source(table()).snapshotAt(instant);
    }

    private <T> T ask(TableReader reader, @Nullable Duration maxLag, Function<TableReader, T> question) {
        TableState table = reader.source().known();
        if (maxLag != null) {
            server.source(table).catchUpWithin(maxLag);
        }
        T answer = question.apply(reader);
        chosen = table;
        return answer;
    }
}

package io.tidemark.engine.cluster.server;

import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import org.jspecify.annotations.Nullable;

/**
 * A table name that was seen to be free. Only one table can fill it, so a late request cannot fill it again.
 *
 * @param firstInstant see {@link TableCreated}
 * @param newId for its table. Each copy of a request gets its own, since one that fails may leave a half-made table. They all end
 *     alike, so that each can tell that the table is its request's.
 * @param forerunner the name's last table, if it has had one
 */
public record FreeName(
        int generation,
        long firstInstant,
        String newId,
        @Nullable TableState forerunner) {
    TableCreated creation(TableHeader header) {
        return new TableCreated(header, firstInstant);
    }
}

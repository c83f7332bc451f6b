package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.TableHeader;
import org.jspecify.annotations.Nullable;

/**
 * A table name that was seen to be free. Only one table can fill it, so a late request cannot fill it again.
 *
 * @param firstInstant see {@link TableCreated}
 * @param idEnding how the new table's id ends, so that another copy of the request can tell that the table is its own
 * @param forerunnerId of the name's last table, if it has had one
 */
public record FreeName(
        int generation,
        long firstInstant,
        String idEnding,
        @Nullable String forerunnerId) {
    TableCreated creation(TableHeader header) {
        return new TableCreated(header, firstInstant);
    }

    /** Each copy gets its own, since one that fails may leave a half-made table. */
    public String newId(Scheduler scheduler) {
        return scheduler.uniqueName().substring(idEnding.length()) + idEnding;
    }
}

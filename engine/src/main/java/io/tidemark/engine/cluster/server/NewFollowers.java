package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.FollowCommand.NameZone;
import io.tidemark.engine.settling.KeyIndexing;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.run.Layout;
import io.tidemark.store.Locations;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a table that follows an Iceberg or Delta table. It gets its name only once it has the source's current snapshot. */
public record NewFollowers(NodeContext context, Server server) {
    public TableState create(String table, SourceName source, Retention retention, Caller caller) {
        return create(table, source, retention, null, caller);
    }

    /** @param zone see {@link HeaderNote#PARTITION_ZONE}. A table that follows this source already is given it. */
    public TableState create(
            String table, SourceName source, Retention retention, @Nullable ZoneId zone, Caller caller) {
        Names.check("table", table);
        if (zone != null) {
            if (server.levelOfNewTables() < NameZone.FEATURE_LEVEL) {
                throw ErrorCode.REFUSED.error("Cannot take a zone yet: that needs feature level "
                        + NameZone.FEATURE_LEVEL + ", which comes once every node has been upgraded");
            }
            if (server.findTable(table).orElse(null) instanceof TableState known
                    && known.following() instanceof Following following
                    && following.source().delta()
                    && Locations.asFolder(following.source().table()).equals(Locations.asFolder(source.table()))) {
                server.execute(table, new NameZone(known.id(), zone.getId()));
                return server.table(table);
            }
        }

        if (!source.delta()) {
            var unused = source.levels();
        }
        FreeName vacancy = server.vacancy(table, caller);
        try {
            SourceHead head = context.sources().look(source).atLevel(server.levelOfNewTables());
            TableHeader header =
                    new TableHeader(vacancy.newId(context.scheduler()), table, head.schema(), retention, false);
            if (zone != null) {
                header = header.withProperties(HeaderNote.PARTITION_ZONE.of(zone.getId()));
            }
            List<Command> first = new ArrayList<>(List.of(new FollowCommand.BeginFollowing(source, head.uuid())));
            // Without it, each commit of equality deletes costs a read of these columns.
            if (!head.identifiers().isEmpty()) {
                first.add(new CreateIndex(
                        new IndexPlanned(header.id(), KeyIndexing.NAME, head.identifiers(), Layout.HASH, 0)));
            }
            return server.createTable(vacancy, header, first);
        } catch (TidemarkException e) {
            throw switch (e.code()) {
                case NOT_READY, DAMAGED -> ErrorCode.INVALID.error(e.getMessage(), e);
                case REFUSED -> ErrorCode.UNAVAILABLE.error(e.getMessage(), e);
                default -> e;
            };
        }
    }
}

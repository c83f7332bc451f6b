package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Makes a table that follows an Iceberg or Delta table. It gets its name only once it has the source's current snapshot. */
public record NewFollowers(NodeContext context, Server server) {
    public TableState create(String table, SourceName source, Retention retention, Caller caller) {
        Names.check("table", table);
        if (FeatureLevel.neededBy(source) > server.levelOfNewTables()) {
            throw ErrorCode.REFUSED.error("Cannot follow a Delta table yet: that needs feature level "
                    + FeatureLevel.neededBy(source) + ", and the cluster is at level " + server.levelOfNewTables()
                    + ". The level rises once every node has been upgraded.");
        }
        if (!source.delta() && !source.table().matches("[^./]+(\\.[^./]+)+")) {
            throw ErrorCode.INVALID.error("Invalid source '" + source.table() + "': write it as namespace.name");
        }
        FreeName vacancy = server.vacancy(table, caller);
        try {
            SourceHead head = context.sources().look(source);
            TableHeader header =
                    new TableHeader(vacancy.newId(context.scheduler()), table, head.schema(), retention, false);
            return server.createTable(vacancy, header, List.of(new FollowCommand.BeginFollowing(source, head.uuid())));
        } catch (TidemarkException e) {
            throw switch (e.code()) {
                case NOT_READY, DAMAGED -> ErrorCode.INVALID.error(e.getMessage(), e);
                case REFUSED -> ErrorCode.UNAVAILABLE.error(e.getMessage(), e);
                default -> e;
            };
        }
    }
}

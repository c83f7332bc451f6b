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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Makes a table that follows an Iceberg or Delta table. It gets its name only once it has the source's current snapshot. */
public record NewFollowers(NodeContext context, Server server) {
    public TableState create(String table, SourceName source, Retention retention, Caller caller) {
        return create(table, source, retention, null, List.of(), caller);
    }

    /**
     * @param zone see {@link HeaderNote#PARTITION_ZONE}. A table that follows this source already is given it.
     * @param indexes are planned before the table appears
     */
    public TableState create(
            String table,
            SourceName source,
            Retention retention,
            @Nullable ZoneId zone,
            List<IndexPlanned> indexes,
            Caller caller) {
        Names.check("table", table);
        if (zone != null) {
            if (server.levelOfNewTables() < NameZone.FEATURE_LEVEL) {
                throw ErrorCode.REFUSED.error("Cannot take a zone yet: that needs feature level "
                        + NameZone.FEATURE_LEVEL + ", which comes once every node has been upgraded");
            }
            if (indexes.isEmpty()
                    && server.findTable(table).orElse(null) instanceof TableState known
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
        CompletableFuture<SourceHead> look =
                context.scheduler().fork(() -> context.sources().look(source));
        FreeName vacancy = server.vacancy(table, caller);
        try {
            SourceHead head = context.scheduler().await(look).atLevel(server.levelOfNewTables());
            TableHeader header = new TableHeader(vacancy.newId(), table, head.schema(), retention, false);
            if (zone != null) {
                header = header.withProperties(HeaderNote.PARTITION_ZONE.of(zone.getId()));
            }
            List<IndexPlanned> plans = withKeyIndex(indexes, head.identifiers(), header.id());
            List<Command> first = new ArrayList<>(List.of(new FollowCommand.BeginFollowing(source, head.uuid())));
            first.addAll(CreateIndex.ofNewTable(plans, header.atLevel(server.levelOfNewTables())));
            return server.createTable(vacancy, header, first);
        } catch (TidemarkException e) {
            throw switch (e.code()) {
                case NOT_READY, DAMAGED -> ErrorCode.INVALID.error(e.getMessage(), e);
                case REFUSED -> ErrorCode.UNAVAILABLE.error(e.getMessage(), e);
                default -> e;
            };
        }
    }

    /** Without a hash index on the source's identifiers, each commit of equality deletes costs a read of those columns. */
    private static List<IndexPlanned> withKeyIndex(
            List<IndexPlanned> asked, List<String> identifiers, String requestId) {
        if (identifiers.isEmpty()) {
            return asked;
        }
        List<IndexPlanned> plans = new ArrayList<>();
        boolean served = false;
        for (IndexPlanned plan : asked) {
            // As on a table's own record key, one column is hashed by default.
            boolean serves = plan.columns().equals(identifiers)
                    && plan.include() == null
                    && plan.maxRowsPerSecond() == 0
                    && plan.withDefaultLayout().layout() != Layout.SORTED;
            plans.add(serves ? new IndexPlanned(plan.requestId(), plan.name(), identifiers, Layout.HASH, 0) : plan);
            served |= serves;
        }
        if (!served) {
            plans.add(new IndexPlanned(requestId, KeyIndexing.NAME, identifiers, Layout.HASH, 0));
        }
        return plans;
    }
}

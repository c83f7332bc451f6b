package io.tidemark.node.plan;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.iceberg.follow.SourcePaths;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Tells a connector what the cluster calls an engine's table, so that SQL can manage its indexes. */
public record EngineTables(NodeContext context, Server server, SourceDirectory directory) {
    /** Those that follow this very copy of the source. */
    public Object tables(Exchange exchange) {
        SourceId source = SourceId.in(exchange.fields("source"));
        return Map.of(
                "tables",
                directory.tablesOf(source, exchange.visit().caller()::sees).stream()
                        .filter(table -> isOf(table, source))
                        .map(table -> table.name())
                        .sorted()
                        .toList());
    }

    /** A follower that differs may only be behind a move or a replacement of its source. */
    private boolean isOf(TableState table, SourceId source) {
        if (!(table.following() instanceof Following following)
                || SourceId.placeOf(following, directory.allowed()).isEmpty()
                || source.isFollowedBy(table, context.store(), directory.allowed())) {
            return true;
        }
        try {
            if (!source.delta()) {
                return isSame(context.sources().look(following.source()), source);
            }
            // Only the commits since show whether it is still one table.
            TableState latest =
                    context.scheduler().awaitWhileWanted(server.source(table).beginLatest());
            return source.isFollowedBy(latest, context.store(), directory.allowed());
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.NOT_FOUND
                    || String.valueOf(e.getMessage())
                            .contains(String.valueOf(following.replaced().getMessage()))) {
                return false;
            }
            throw e;
        }
    }

    /** The catalog through which an Iceberg table can be followed. An engine has its own name for that. */
    public Object catalog(Exchange exchange) {
        Fields request = exchange.fields("source", "name");
        SourceId source = SourceId.in(request);
        String name = request.text("name");
        List<String> findings = new ArrayList<>();
        for (String catalog : context.sources().catalogs().names()) {
            try {
                if (isSame(context.sources().look(new SourceName(catalog, name)), source)) {
                    return Map.of("catalog", catalog);
                }
                findings.add("Catalog '" + catalog + "' has another table of that name.");
            } catch (TidemarkException e) {
                findings.add("Catalog '" + catalog + "': " + e.getMessage());
            }
        }
        throw ErrorCode.NOT_FOUND.error("Cannot follow " + name
                + ": no catalog of the cluster gives this table. Start the nodes with --catalog for the one that does. "
                + String.join(" ", findings));
    }

    private boolean isSame(SourceHead head, SourceId source) {
        String place = SourcePaths.placeOf(head.current());
        return head.uuid().equals(source.id())
                && (place.isEmpty()
                        || SourceId.placeOf(place, directory.allowed()).equals(source.place(directory.allowed())));
    }
}

package io.tidemark.node.api;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.iceberg.rest.IcebergCatalog;
import io.tidemark.node.access.Access;
import io.tidemark.node.access.FileAccess;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.metrics.CommitLatencies;
import io.tidemark.node.metrics.IndexUse;
import io.tidemark.node.plan.EnginePlans;
import io.tidemark.node.plan.SourceDirectory;
import io.tidemark.node.roster.Roster;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.StoreConfig;
import java.util.List;
import java.util.stream.Stream;

/** Every route of a server, other than those of the process. */
public record ServerApi(
        NodeContext context,
        Server server,
        HttpTransport transport,
        StoreConfig store,
        ImportPolicy imports,
        Spool spool,
        Roster roster,
        IndexUse use) {
    public List<Route> routes() {
        CommitLatencies latencies = new CommitLatencies(name -> server.knownTables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst());
        FileAccess files = new FileAccess(context, server, imports);
        SourceDirectory sources = new SourceDirectory(context, server, imports);
        EnginePlans plans = new EnginePlans(context, server, imports, sources, use);
        List<Route> routes = Stream.of(
                        new TableRoutes(context, server, files).routes(),
                        new WriteRoutes(context, server, spool, files, latencies).routes(),
                        new DeleteRoutes(server).routes(),
                        new InputRoutes(server).routes(),
                        new MissingFileRoutes(context, server, files).routes(),
                        new DroppedRoutes(server.dropsByName(), context.scheduler()).routes(),
                        new UpkeepRoutes(context, server).routes(),
                        new AlterRoutes(server).routes(),
                        new EstimateRoutes(context, server).routes(),
                        new BackupRoutes(context, server, store, imports).routes(),
                        new IndexRoutes(server, context.scheduler()).routes(),
                        new FollowRoutes(context, server, sources).routes(),
                        new ImportRoutes(context, server, files).routes(),
                        new ReadRoutes(server, context.scheduler(), use).routes(),
                        new IcebergRoutes(
                                        new IcebergCatalog(context, server), context.scheduler(), latencies, files, use)
                                .routes(),
                        new NodeRoutes(server, transport, context.scheduler(), roster).routes(),
                        new StatusRoutes(server, context.scheduler(), latencies).routes(),
                        List.of(
                                Route.of("POST", "/v1/plans", Lane.LOOKUP, plans::plan)
                                        .hidingOtherTables()
                                        .needing(Access.READ),
                                Route.json("POST", "/v1/plans/indexes", Lane.LOOKUP, plans::indexes)
                                        .hidingOtherTables()
                                        .needing(Access.READ),
                                Route.json("GET", "/v1/store", Lane.CONTROL, _ -> store)
                                        .hidingOtherTables(),
                                HttpTransport.route(server::handle)))
                .flatMap(List::stream)
                .toList();
        return new RunningCalls(transport, context.scheduler(), roster)
                .among(new IndexUseRoutes(server, use, transport, context.scheduler(), roster).among(routes));
    }
}

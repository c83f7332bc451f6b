package io.tidemark.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.AddColumn;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.node.access.Access;
import io.tidemark.node.access.FileAccess;
import io.tidemark.node.access.Principal;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tables and their columns. */
record TableRoutes(NodeContext context, Server server, FileAccess access) {
    private static final Logger LOG = LoggerFactory.getLogger(TableRoutes.class);
    private static final long DEFAULT_EVENTS = 100;

    List<Route> routes() {
        return List.of(
                Route.json("GET", Paths.TABLES, Lane.CONTROL, this::list).hidingOtherTables(),
                Route.json("POST", Paths.TABLES, Lane.CONTROL, this::create).hidingOtherTables(),
                Route.json("GET", Paths.TABLE, Lane.CONTROL, this::describe),
                Route.json("DELETE", Paths.TABLE, Lane.CONTROL, this::drop),
                Route.json("POST", Paths.TABLE + "/columns", Lane.CONTROL, this::addColumn),
                Route.json("GET", Paths.TABLE + "/timeline", Lane.CONTROL, this::timeline)
                        .withQuery("limit"),
                Route.json("GET", "/v1/columns", Lane.CONTROL, this::fileColumns)
                        .hidingOtherTables()
                        .withQuery("file")
                        .needing(Access.WRITE),
                Route.json("GET", "/v1/files", Lane.SCAN, this::files)
                        .hidingOtherTables()
                        .needing(Access.WRITE)
                        .withQuery("place", "new_to"));
    }

    private Object list(Exchange exchange) {
        return Map.of(
                "tables",
                server.tableNames().stream()
                        .filter(exchange.visit().caller()::sees)
                        .toList());
    }

    private Object create(Exchange exchange) {
        Fields request = exchange.fields(
                "name", "columns", "key", "retain_seconds", "request_seconds", "erase_seconds", "guessed", "latest_by");
        Schema unranked = Schemas.create(
                request.array("columns").stream().map(TableRoutes::column).toList(),
                request.optionalTexts("key").orElse(List.of()));
        Schema schema = request.optionalText("latest_by")
                .map(column -> Schemas.withLatestBy(unranked, column))
                .orElse(unranked);
        Retention retention = new Retention(
                request.integer("retain_seconds", 0).orElse(Retention.DEFAULT.instantSeconds()),
                request.integer("request_seconds", 1).orElse(Retention.DEFAULT.requestSeconds()),
                request.integer("erase_seconds", 0).orElse(Retention.DEFAULT.eraseSeconds()),
                request.value("erase_seconds").isEmpty());
        List<Column> guessed = request.optionalTexts("guessed").orElse(List.of()).stream()
                .map(schema::column)
                .toList();
        TableDefinition definition = new TableDefinition(request.text("name"), schema, retention, guessed);
        exchange.visit().caller().requireMayCreate(definition.name());
        Caller caller = new HttpCaller(exchange);
        TableState table = server.createOnce(
                definition.name(),
                caller,
                () -> server.createTable(server.vacancy(definition.name(), caller), definition));
        LOG.info("Created table {} with id {}", table.name(), table.id());
        return views().table(table);
    }

    private Object drop(Exchange exchange) {
        Target.drop(server, exchange);
        LOG.info("Dropped table {}", Paths.table(exchange));
        return Map.of();
    }

    private Object addColumn(Exchange exchange) {
        ColumnDefinition column = column(Json.parse(exchange.bodyBytes()));
        Target target = Target.of(server, exchange);
        List<?> copy = List.of("column", column.name(), column.type(), column.required());
        if (target.table().schema().columns().stream()
                .noneMatch(old -> old.name().equals(column.name()))) {
            target.refuseIfMeantForEarlierTable(copy);
        }
        target.keepFromNextTable(copy);
        target.execute(new AddColumn(column));
        return views().table(state(exchange));
    }

    private Object timeline(Exchange exchange) {
        List<ObjectNode> latestFirst = state(exchange).history().descendingMap().values().stream()
                .limit(exchange.queryInteger("limit").orElse(DEFAULT_EVENTS))
                .map(views()::event)
                .toList();
        return Map.of("events", latestFirst.reversed());
    }

    private Object fileColumns(Exchange exchange) {
        return Map.of(
                "columns",
                context.parquet()
                        .columnsOf(access.of(exchange.visit().caller()).check(exchange.requiredQuery("file"))));
    }

    private Object files(Exchange exchange) {
        String place = exchange.requiredQuery("place");
        Principal caller = exchange.visit().caller();
        exchange.query("new_to").ifPresent(caller::requireSees);
        NewPartitions lake = new NewPartitions(context, server, access.of(caller));
        NewPartitions.NewFiles found = exchange.query("new_to")
                .map(table -> lake.filesAt(place, table))
                .orElseGet(() -> new NewPartitions.NewFiles(lake.filesAt(place), List.of()));
        return found.unverified().isEmpty() ? Map.of("files", found.files()) : found;
    }

    private Object describe(Exchange exchange) {
        TableState table = state(exchange);
        server.wakeIfBehind(table);
        return views().table(table);
    }

    private Views views() {
        return Views.of(server);
    }

    private TableState state(Exchange exchange) {
        return CurrentTable.asRead(server, Paths.table(exchange));
    }

    private static ColumnDefinition column(JsonNode json) {
        Fields column = new Fields(json, List.of("name", "type", "required"));
        return new ColumnDefinition(column.text("name"), column.text("type"), column.flag("required"));
    }
}

package io.tidemark.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.NewFollowers;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.format.schema.Values;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.plan.EngineTables;
import io.tidemark.node.plan.SourceDirectory;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tables that follow an Iceberg table in its own catalog, or a Delta table. */
record FollowRoutes(NodeContext context, Server server, SourceDirectory sources) {
    private static final Logger LOG = LoggerFactory.getLogger(FollowRoutes.class);

    List<Route> routes() {
        EngineTables engines = new EngineTables(context, server, sources);
        return List.of(
                Route.json("POST", "/v1/plans/tables", Lane.LOOKUP, engines::tables)
                        .hidingOtherTables()
                        .needing(Access.READ),
                Route.json("POST", "/v1/plans/catalog", Lane.UPKEEP, engines::catalog),
                Route.json("POST", "/v1/follows", Lane.UPKEEP, this::follow),
                Route.json("GET", "/v1/follows/{table}", Lane.LOOKUP, this::progress));
    }

    /** What a followed table's description says about its source. */
    static ObjectNode view(TableState table, Following following, Optional<Duration> lag) {
        Long head = Optional.ofNullable(table.snapshots().floorEntry(SourceHeads.latest(table)))
                .map(last -> last.getValue().id())
                .filter(id -> id != SourceSnapshot.NO_ID)
                .orElse(null);
        SourceName source = following.source();
        ObjectNode named = source.delta()
                ? Json.object().put("delta", source.table())
                : Json.object().put("catalog", source.catalog()).put("source", source.table());
        HeaderNote.PARTITION_ZONE.in(table.header()).ifPresent(zone -> named.put("zone", zone));
        return named.put("snapshot_id", head)
                .put("lag_seconds", lag.map(time -> time.toMillis() / 1000.0).orElse(null))
                .put("problem", following.problem());
    }

    /** As text too, since JavaScript cannot hold such a number. */
    static Optional<Long> snapshotId(Fields request) {
        Optional<JsonNode> text = request.value("snapshot_id").filter(JsonNode::isTextual);
        return text.isPresent()
                ? text.map(id -> snapshotId(id.textValue()))
                : request.integer("snapshot_id", Long.MIN_VALUE);
    }

    static long snapshotId(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw ErrorCode.INVALID.error(
                    "Invalid snapshot_id '" + Values.abbreviate(text) + "': expected an integer", e);
        }
    }

    private static ZoneId zoneOf(String text) {
        try {
            return ZoneId.of(text);
        } catch (DateTimeException e) {
            throw ErrorCode.INVALID.error(
                    "Invalid zone '" + Values.abbreviate(text) + "': expected one such as UTC, Europe/London or +05:30",
                    e);
        }
    }

    private Object progress(Exchange exchange) {
        Optional<Intake> intake = server.fileRoom().intakeOf(exchange.pathParameter("table"));
        return Json.object()
                .put("taken_files", intake.map(Intake::files).orElse(0))
                .put(
                        "expected_files",
                        intake.map(begun -> Math.max(begun.files(), begun.plan().files()))
                                .orElse(0L));
    }

    private Object follow(Exchange exchange) {
        Fields request = exchange.fields("table", "catalog", "source", "delta", "zone", "retain_seconds", "indexes");
        boolean delta = request.value("delta").isPresent();
        if (delta
                == (request.value("catalog").isPresent()
                        || request.value("source").isPresent())) {
            throw ErrorCode.INVALID.error(
                    "Give either catalog and source for an Iceberg table, or delta for a Delta table");
        }
        SourceName source = delta
                ? SourceName.ofDelta(request.text("delta"))
                : new SourceName(request.text("catalog"), request.text("source"));
        Retention retention = Retention.DEFAULT.withInstantSeconds(
                request.integer("retain_seconds", 0).orElse(Retention.DEFAULT.instantSeconds()));
        ZoneId zone = request.optionalText("zone").map(FollowRoutes::zoneOf).orElse(null);
        if (zone != null && !delta) {
            throw ErrorCode.INVALID.error("Only a Delta table takes a zone, since Iceberg's partitions need none");
        }
        String name = request.text("table");
        List<IndexPlanned> indexes =
                IndexDefinitions.listedIn(request, IndexDefinitions.requestId(exchange, context.scheduler()));
        Caller caller = new HttpCaller(exchange);
        TableState table = server.createOnce(
                name,
                caller,
                () -> new NewFollowers(context, server).create(name, source, retention, zone, indexes, caller));
        sources.enter(table);
        LOG.info("Table {} with id {} follows {}", table.name(), table.id(), source);
        return Views.of(server).table(table);
    }
}

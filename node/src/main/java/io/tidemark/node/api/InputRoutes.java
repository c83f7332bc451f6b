package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.engine.commit.ReplacedValues;
import io.tidemark.engine.imports.PathLevels;
import io.tidemark.format.schema.Column;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Lets a table's owner say what its input means. */
record InputRoutes(Server server) {
    List<Route> routes() {
        return List.of(
                Route.json("POST", Paths.TABLE + "/input", Lane.CONTROL, this::change),
                Route.json("POST", Paths.TABLE + "/input/check", Lane.COMMIT, this::check)
                        .needing(Access.WRITE));
    }

    /** For a writer that makes its parts itself, from input that lacks columns or lies in unknown levels of folders. */
    private Object check(Exchange exchange) {
        Fields request = exchange.fields("parts", "missing", "paths");
        TableState table = Target.of(server, exchange).table();
        request.optionalTexts("paths").ifPresent(paths -> PathLevels.checkNew(table, paths, true));
        new ReplacedValues(table, server.reader(table))
                .requireNoneLostByParts(
                        request.optionalTexts("parts").orElse(List.of()),
                        columns(request, "missing", table.header()).orElse(List.of()));
        return Map.of();
    }

    private Object change(Exchange exchange) {
        Fields request = exchange.fields("guessed", "declare", "missing_columns", "ignored_folders");
        Target target = Target.of(server, exchange);
        Following.refuseWrite(target.table());
        TableHeader table = target.table().header();
        Map<String, String> changes = new TreeMap<>();
        if (request.value("guessed").isPresent() && request.value("declare").isPresent()) {
            throw ErrorCode.INVALID.error("Invalid request: give either 'guessed' or 'declare'");
        }
        columns(request, "guessed", table).map(InputProperties::guessing).ifPresent(changes::putAll);
        columns(request, "declare", table)
                .ifPresent(declared -> changes.putAll(InputProperties.declaring(table, declared)));
        if (request.value("missing_columns").isPresent()) {
            changes.putAll(InputProperties.expecting(table, areRefused(request.text("missing_columns"))));
        }
        request.optionalTexts("ignored_folders").map(PathLevels::ignoring).ifPresent(changes::putAll);
        if (!changes.isEmpty()) {
            target.set(new AlterTable(new TableAltered(null, changes, List.of())));
        }
        return Views.of(server).table(server.table(Paths.table(exchange)));
    }

    private static Optional<List<Column>> columns(Fields request, String field, TableHeader table) {
        return request.optionalTexts(field)
                .map(names -> names.stream().map(table.schema()::column).toList());
    }

    static boolean areRefused(String missingColumns) {
        return switch (missingColumns) {
            case "refuse" -> true;
            case "null" -> false;
            default ->
                throw ErrorCode.INVALID.error("Invalid missing_columns '" + missingColumns + "': use refuse or null");
        };
    }
}

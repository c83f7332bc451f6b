package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import java.util.List;
import java.util.Map;

/** Deletion by condition. */
record DeleteRoutes(Server server) {

    List<Route> routes() {
        return List.of(Route.json("POST", Paths.TABLE + "/deletes", Lane.UPKEEP, this::delete)
                .needing(Access.WRITE));
    }

    private Object delete(Exchange exchange) {
        Fields request = exchange.fields("request_id", "column", "equals", "in", "prefix", "from", "to", "is_null");
        Target target = Target.of(server, exchange);
        String requestId = request.text("request_id");
        String column = request.text("column");
        DeleteWhere command = DeleteWhere.of(target.table(), requestId, column, columns -> {
            Condition condition = Conditions.parse(request, columns, () -> InputProperties.rulesOf(target.table()));
            refuseEmptyStart(condition, IndexTerms.parse(target.table().schema(), List.of(column), "delete by"));
            return condition;
        });
        if (target.seen() == null) {
            server.refuseLateCopy(target.table(), command.deletion().claim().requestId());
        }
        DeleteWhere.Done done = target.execute(command);
        return done.repeated()
                ? Map.of("instant", done.instant(), "repeated", true)
                : Map.of("instant", done.instant());
    }

    /** It is what a script sends when its variable is unset. */
    private static void refuseEmptyStart(Condition condition, IndexTerms terms) {
        var start = switch (condition) {
            case Condition.Prefix prefix -> prefix.leading();
            case Condition.Range range when range.to() == null -> range.from();
            default -> null;
        };
        Object value = start == null ? null : terms.applyTo(start)[0];
        if ("".equals(value) || (value instanceof byte[] bytes && bytes.length == 0)) {
            throw ErrorCode.INVALID.error(
                    "Invalid condition: an empty 'prefix' or 'from' would delete every row that has a value");
        }
    }
}

package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.command.DeleteWhere;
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
        // It is what a script sends when its variable is unset.
        for (String field : List.of("prefix", "from")) {
            if (request.value(field)
                            .filter(value -> "".equals(value.textValue()))
                            .isPresent()
                    && request.value("to").isEmpty()) {
                throw ErrorCode.INVALID.error(
                        "Invalid condition: an empty '" + field + "' would delete every row that has a value");
            }
        }
        Target target = Target.of(server, exchange);
        String requestId = request.text("request_id");
        DeleteWhere command = DeleteWhere.of(
                target.table(),
                requestId,
                request.text("column"),
                columns -> Conditions.parse(request, columns, () -> InputProperties.rulesOf(target.table())));
        if (target.seen() == null) {
            server.refuseLateCopy(target.table(), command.deletion().claim().requestId());
        }
        long reply = target.execute(command);
        return reply < 0 ? Map.of("instant", -reply, "repeated", true) : Map.of("instant", reply);
    }
}

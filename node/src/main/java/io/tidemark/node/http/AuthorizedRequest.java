package io.tidemark.node.http;

import io.tidemark.node.access.Access;
import io.tidemark.node.access.Principal;
import io.tidemark.node.access.ReadLog;
import io.tidemark.timeline.log.Author;
import io.tidemark.timeline.state.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request as its caller's: it checks the caller's access, and puts the name on every change that the request makes. */
public record AuthorizedRequest(Request request, Principal caller) {
    private static final Logger AUDIT = LoggerFactory.getLogger("io.tidemark.audit");
    private static final ReadLog READS = new ReadLog(
            LoggerFactory.getLogger("io.tidemark.audit.reads")::info,
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));

    /** A table's log is trimmed, and goes with the table, so administrators' requests are also in the node's own log. */
    void require(Access access) {
        if (access == Access.ADMIN) {
            noteRequest(caller.access().includes(access) ? "asks for" : "is denied");
        }
        caller.require(access);
    }

    /** Also for a change that leaves no record in a table's log. */
    public void noteRequest(String verb) {
        if (caller.name() != null) {
            AUDIT.info(
                    "{} at {} {} {} {}",
                    caller.name(),
                    Request.getRemoteAddr(request),
                    verb,
                    request.getMethod(),
                    request.getHttpURI().getPath());
        }
    }

    /** The same route, held to the tables that its caller may see. */
    static Route byTable(Route route, @Nullable String table) {
        return route.running(exchange -> {
            Principal caller = exchange.visit().caller;
            if (!route.byTable() && !route.open()) {
                caller.requireAllTables();
            }
            if (table != null) {
                caller.requireSees(table);
            }
            if (table != null && (route.lane() == Lane.LOOKUP || route.lane() == Lane.SCAN)) {
                exchange.visit().noteRead(table, route.path());
            }
            route.action().handle(exchange);
        });
    }

    /** @param route its template, since a request's own path and body may hold values */
    public void noteRead(String table, String route) {
        if (caller.name() instanceof String name && Names.valid(table)) {
            READS.note(new ReadLog.Read(name, Request.getRemoteAddr(request), table, route));
        }
    }

    static void flushReads() {
        READS.flush();
    }

    void run(Route.Action action, Exchange exchange) {
        Author.actingAs(caller.name(), () -> {
            try {
                action.handle(exchange);
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}

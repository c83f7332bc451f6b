package io.tidemark.node.http;

import io.tidemark.node.access.Access;
import io.tidemark.node.access.Principal;
import io.tidemark.timeline.log.Author;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.eclipse.jetty.server.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request as its caller's: it checks the caller's access, and puts the name on every change that the request makes. */
public record AuthorizedRequest(Request request, Principal caller) {
    private static final Logger AUDIT = LoggerFactory.getLogger("io.tidemark.audit");

    /** A table's log is trimmed, and goes with the table, so administrators' requests are also in the node's own log. */
    void require(Access access) {
        if (access == Access.ADMIN && caller.name() != null) {
            AUDIT.info(
                    "{} at {} {} {} {}",
                    caller.name(),
                    Request.getRemoteAddr(request),
                    caller.access().includes(access) ? "asks for" : "is denied",
                    request.getMethod(),
                    request.getHttpURI().getPath());
        }
        caller.require(access);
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

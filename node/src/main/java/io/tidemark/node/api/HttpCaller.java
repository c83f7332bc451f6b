package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.node.http.Exchange;
import java.util.Optional;
import java.util.regex.Pattern;

/** The client at the other end of an exchange. */
record HttpCaller(Exchange exchange) implements Caller {
    private static final String HEADER = "Tidemark-Request";
    private static final Pattern FORM = Pattern.compile("[0-9a-f]{32}");

    @Override
    public boolean waiting() {
        return exchange.clientWaiting();
    }

    @Override
    public long seenInstant() {
        return exchange.heldUp() ? 0 : Long.MAX_VALUE;
    }

    @Override
    public void confirmCreation(String name, int generation) {
        if (requestTag().isEmpty()) {
            throw LateCopies.refusalToCreate(name);
        }
    }

    @Override
    public Optional<String> requestTag() {
        Optional<String> tag = exchange.header(HEADER);
        if (tag.isPresent() && !FORM.matcher(tag.get()).matches()) {
            throw ErrorCode.INVALID.error("Invalid " + HEADER + ": give 32 random hex digits in lower case");
        }
        return tag;
    }
}

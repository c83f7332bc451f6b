package io.tidemark.node.api;

import io.tidemark.node.http.Exchange;

/** The path templates that routes share. */
final class Paths {
    static final String TABLES = "/v1/tables";
    static final String TABLE = TABLES + "/{table}";
    static final String INDEXES = TABLE + "/indexes";
    static final String INDEX = INDEXES + "/{index}";

    private Paths() {}

    static String table(Exchange exchange) {
        return exchange.pathParameter("table");
    }

    static String index(Exchange exchange) {
        return exchange.pathParameter("index");
    }
}

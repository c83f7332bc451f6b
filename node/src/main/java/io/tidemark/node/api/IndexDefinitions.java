package io.tidemark.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.format.run.Layout;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.timeline.change.IndexPlanned;
import java.util.List;

/** The indexes that a request asks for. */
final class IndexDefinitions {
    static final String RATE = "max_rows_per_second";
    static final long NO_LIMIT = 0;
    static final String LIST = "indexes";
    static final List<String> FIELDS = List.of("name", "columns", "include", "layout", RATE);

    /** They are planned in one locked step, and their builds begin at once. */
    private static final int MOST = 64;

    /** A build holds a reader for each term, and a map's keys give any number of terms. */
    private static final int MOST_TERMS = 256;

    /** An encoder of blocks holds some kilobytes for each. */
    private static final int MOST_INCLUDED = 2000;

    private IndexDefinitions() {}

    /** The same in every copy of a request that has a tag. */
    static String requestId(Exchange exchange, Scheduler scheduler) {
        return new HttpCaller(exchange).requestTag().orElseGet(scheduler::uniqueName);
    }

    /** Those of the request's list, if it has one. */
    static List<IndexPlanned> listedIn(Fields request, String requestId) {
        List<JsonNode> listed = request.value(LIST).isPresent() ? request.array(LIST) : List.of();
        if (listed.size() > MOST) {
            throw ErrorCode.INVALID.error("Invalid indexes: a request can make at most " + MOST);
        }
        return listed.stream()
                .map(definition -> of(new Fields(definition, FIELDS), requestId))
                .toList();
    }

    static IndexPlanned of(Fields definition, String requestId) {
        if (definition.texts("columns").size() > MOST_TERMS) {
            throw ErrorCode.TOO_LARGE.error("Cannot index more than " + MOST_TERMS
                    + " terms in one index. Create several indexes, or include the columns that are not searched.");
        }
        if (definition.optionalTexts("include").orElse(List.of()).size() > MOST_INCLUDED) {
            throw ErrorCode.TOO_LARGE.error("Cannot include more than " + MOST_INCLUDED
                    + " columns in one index. A lookup fetches the others from the data files.");
        }
        return new IndexPlanned(
                requestId,
                definition.text("name"),
                definition.texts("columns"),
                definition.optionalText("layout").map(IndexDefinitions::layout).orElse(null),
                definition.integer(RATE, 1).orElse(NO_LIMIT),
                definition.optionalTexts("include").orElse(null));
    }

    private static Layout layout(String name) {
        return switch (name) {
            case "sorted" -> Layout.SORTED;
            case "hash" -> Layout.HASH;
            default -> throw ErrorCode.INVALID.error("Invalid layout '" + name + "': use sorted or hash");
        };
    }
}

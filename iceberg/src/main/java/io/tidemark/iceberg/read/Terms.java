package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Values;
import org.apache.iceberg.Schema;

/**
 * The protocol spells a column in several ways. After this, a predicate's term is either a column's name, or a transform of
 * one that is not the identity.
 *
 * @param schema the one in which an id gets its name
 */
record Terms(Schema schema) {
    /** Changes the filter in place. */
    void simplifyIn(JsonNode filter) {
        filter.findParents("term")
                .forEach(predicate -> ((ObjectNode) predicate).set("term", simplified(predicate.get("term"))));
    }

    private JsonNode simplified(JsonNode term) {
        if (!term.path("type").asText().equals("transform")) {
            return nameOf(term);
        }
        JsonNode column = nameOf(term.path("term"));
        return term.path("transform").asText().equalsIgnoreCase("identity")
                ? column
                : ((ObjectNode) term).set("term", column);
    }

    private JsonNode nameOf(JsonNode reference) {
        String name = reference.textValue();
        if (reference.path("type").asText().equals("reference")) {
            name = reference.path("id").isInt()
                    ? schema.findColumnName(reference.get("id").intValue())
                    : reference.path(reference.has("name") ? "name" : "term").textValue();
        }
        if (name == null || name.isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot plan a filter with " + Values.abbreviate(reference.toString())
                    + ": that is no column of the table");
        }
        return TextNode.valueOf(name);
    }
}

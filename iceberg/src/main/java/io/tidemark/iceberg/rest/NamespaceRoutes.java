package io.tidemark.iceberg.rest;

import static io.tidemark.iceberg.rest.Identifier.DEFAULT_NAMESPACE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.timeline.log.Namespaces;
import io.tidemark.timeline.state.Names;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.iceberg.util.JsonUtil;
import org.pcollections.TreePMap;

/** The catalog's routes for namespaces, which have one level. {@code default} always exists. */
record NamespaceRoutes(Server server, Namespaces stored, String location) {
    boolean exists(String namespace) {
        return namespace.equals(DEFAULT_NAMESPACE) || stored.all().containsKey(namespace);
    }

    Reply list(String parent) {
        ObjectNode reply = Json.object();
        ArrayNode names = reply.putArray("namespaces");
        if (parent.isEmpty()) {
            stored.all()
                    .plus(DEFAULT_NAMESPACE, TreePMap.empty())
                    .keySet()
                    .forEach(name -> names.addArray().add(name));
        }
        return parent.isEmpty() || exists(parent) ? Reply.of(reply) : missing(parent);
    }

    Reply create(JsonNode request, Caller caller, Visitor visitor) {
        String name = String.join(".", Json.read("namespace", () -> JsonUtil.getStringList("namespace", request)));
        Names.check("namespace", name);
        if (name.contains(".")) {
            throw ErrorCode.INVALID.error(
                    "Cannot create the namespace '" + name + "': it must have one level, and no dot");
        }
        TreePMap<String, String> properties = TreePMap.from(texts(request, "properties"));
        change(caller, all -> {
            if (name.equals(DEFAULT_NAMESPACE) || all.containsKey(name)) {
                throw ErrorCode.EXISTS.error("Namespace already exists: " + name);
            }
            requireMayChange(name, visitor);
            return all.plus(name, properties);
        });
        return described(name, properties);
    }

    Reply load(String name) {
        return described(name, TreePMap.singleton("location", location).plusAll(propertiesIn(stored.all(), name)));
    }

    Reply update(String name, JsonNode request, Caller caller, Visitor visitor) {
        requireMayChange(name, visitor);
        Map<String, String> updates = texts(request, "updates");
        List<String> removals = request.hasNonNull("removals")
                ? Json.read("removals", () -> JsonUtil.getStringList("removals", request))
                : List.of();
        if (!Collections.disjoint(updates.keySet(), removals)) {
            return Reply.error(422, "UnprocessableEntityException", "Cannot both set and remove a property");
        }
        Map<String, String> before = propertiesIn(
                change(
                        caller,
                        all -> all.plus(
                                name, propertiesIn(all, name).minusAll(removals).plusAll(updates))),
                name);
        ObjectNode reply = Json.object();
        updates.keySet().forEach(reply.putArray("updated")::add);
        removals.stream().filter(before::containsKey).forEach(reply.putArray("removed")::add);
        removals.stream().filter(key -> !before.containsKey(key)).forEach(reply.putArray("missing")::add);
        return Reply.of(reply);
    }

    Reply drop(String name, Caller caller, Visitor visitor) {
        requireMayChange(name, visitor);
        if (name.equals(DEFAULT_NAMESPACE)) {
            throw ErrorCode.INVALID.error("Cannot drop the namespace '" + name + "': it always exists");
        }
        if (!tablesIn(name).isEmpty()) {
            return Reply.error(409, "NamespaceNotEmptyException", "Namespace " + name + " is not empty");
        }
        change(caller, all -> all.minus(name));
        return Reply.NO_CONTENT;
    }

    Reply listTables(String namespace, Visitor visitor) {
        ObjectNode reply = Json.object();
        ArrayNode identifiers = reply.putArray("identifiers");
        tablesIn(namespace).stream()
                .filter(table -> visitor.sees(table.table()))
                .forEach(table -> identifiers
                        .addObject()
                        .put("name", table.name())
                        .putArray("namespace")
                        .add(namespace));
        return Reply.of(reply);
    }

    /** Only a pattern's own wildcard matches a star, so such a token holds for every table that could be in the namespace. */
    private static void requireMayChange(String name, Visitor visitor) {
        if (!visitor.sees(name.equals(DEFAULT_NAMESPACE) ? "*" : name + ".*")) {
            throw ErrorCode.FORBIDDEN.error(
                    "This token does not hold for all tables of the namespace '" + name + "'. Nothing was changed.");
        }
    }

    static Reply missing(String name) {
        return Reply.error(404, "NoSuchNamespaceException", "Namespace does not exist: " + name);
    }

    private TreePMap<String, TreePMap<String, String>> change(
            Caller caller, UnaryOperator<TreePMap<String, TreePMap<String, String>>> change) {
        return stored.update(all -> {
            caller.checkWaiting();
            return change.apply(all);
        });
    }

    private List<Identifier> tablesIn(String namespace) {
        Set<String> namespaces = stored.all().keySet();
        return server.tableNames().stream()
                .map(table -> Identifier.of(table, namespaces))
                .filter(table -> table.namespace().equals(namespace))
                .toList();
    }

    private static TreePMap<String, String> propertiesIn(Map<String, TreePMap<String, String>> all, String name) {
        return all.getOrDefault(name, TreePMap.empty());
    }

    private static Map<String, String> texts(JsonNode request, String field) {
        return request.hasNonNull(field) ? Json.read(field, () -> JsonUtil.getStringMap(field, request)) : Map.of();
    }

    private static Reply described(String name, Map<String, String> properties) {
        ObjectNode namespace = Json.object();
        namespace.putArray("namespace").add(name);
        properties.forEach(namespace.putObject("properties")::put);
        return Reply.of(namespace);
    }
}

package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import io.tidemark.node.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Holds what passes between a test and a server against the OpenAPI description. */
final class Description {
    private static final String RESOURCE = "io/tidemark/node/web/openapi.yaml";
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(Dialects.getOpenApi31());
    static final JsonNode DOCUMENT = load();

    private Description() {}

    static void check(String method, String path, String jsonSent, Api.Reply reply) {
        Optional<String> template = DOCUMENT.get("paths")
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(each -> path.matches(each.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst();
        if (reply.status() != 200) {
            validate("/components/responses/Error", reply.json());
            return;
        }
        String operation = "/paths/" + escape(template.orElseThrow()) + "/" + method.toLowerCase(Locale.ROOT);
        if (!jsonSent.isEmpty()) {
            validate(operation + "/requestBody", Json.parse(jsonSent.getBytes(StandardCharsets.UTF_8)));
        }
        String response = operation + "/responses/200";
        response = DOCUMENT.at(response).path("$ref").asText("#" + response).substring(1);
        String mediaType = reply.header("Content-Type").split(";", -1)[0];
        assertThat(DOCUMENT.at(response).path("content").has(mediaType))
                .as("%s gives %s", operation, mediaType)
                .isTrue();
        if (mediaType.equals(Json.MEDIA_TYPE)) {
            validate(response, reply.json());
        }
    }

    private static void validate(String holder, JsonNode value) {
        String location = "classpath:" + RESOURCE + "#" + holder + "/content/application~1json/schema";
        assertThat(SCHEMAS.getSchema(SchemaLocation.of(location)).validate(value))
                .as(holder)
                .isEmpty();
    }

    private static String escape(String name) {
        return name.replace("/", "~1");
    }

    private static JsonNode load() {
        try (InputStream input = Description.class.getResourceAsStream("/" + RESOURCE)) {
            return new YAMLMapper().readTree(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

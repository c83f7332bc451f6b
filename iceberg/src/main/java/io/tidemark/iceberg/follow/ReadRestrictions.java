package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;

/** Refuses a table whose REST catalog demands a row filter or a mask. Iceberg's client would drop them unseen. */
final class ReadRestrictions extends JsonDeserializer<LoadTableResponse> {
    /** As that of Iceberg's client, which is not public. */
    static final ObjectMapper MAPPER = mapper();

    @Override
    public LoadTableResponse deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        JsonNode reply = context.readTree(parser);
        if (!reply.path("read-restrictions").valueStream().allMatch(ReadRestrictions::demandsNothing)) {
            throw ErrorCode.INVALID.error(
                    "Cannot follow a table with read-restrictions: Tidemark applies no row filter and no mask."
                            + " Give it an identity in the catalog that may read the whole table.");
        }
        return IssuedSecrets.noted(LoadTableResponseParser.fromJson(reply));
    }

    private static boolean demandsNothing(JsonNode restriction) {
        return restriction.isNull()
                || (restriction.isArray() && restriction.isEmpty())
                || restriction.booleanValue()
                || restriction.path("type").asText().equals("true");
    }

    private static ObjectMapper mapper() {
        ObjectMapper mapper = new ObjectMapper()
                .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
        RESTSerializers.registerAll(mapper);
        return mapper.registerModules(
                IssuedSecrets.noting(),
                new SimpleModule("read-restrictions").addDeserializer(LoadTableResponse.class, new ReadRestrictions()));
    }
}

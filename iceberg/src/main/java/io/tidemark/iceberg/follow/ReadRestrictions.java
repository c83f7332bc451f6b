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
import java.util.Map;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;

/**
 * Refuses a table whose REST catalog demands a row filter, a mask, or the use of its own plans, which may withhold rows. Iceberg's
 * client would drop the first two unseen, and a follower reads manifests.
 */
final class ReadRestrictions extends JsonDeserializer<LoadTableResponse> {
    static final String PLANNING_MODE = "scan-planning-mode";

    private static final String ALLOWED = "tidemark.allow-client-planning";
    private static final String BY_CLIENT = "client";

    private final String modeOfCatalog;
    private final boolean allowsClientPlanning;

    /** @param config the operator's properties, merged with the catalog's */
    ReadRestrictions(Map<String, String> config) {
        this.modeOfCatalog = planningModeIn(config);
        this.allowsClientPlanning = Boolean.parseBoolean(config.get(ALLOWED));
    }

    static String planningModeIn(Map<String, String> config) {
        return config.getOrDefault(PLANNING_MODE, BY_CLIENT);
    }

    @Override
    public LoadTableResponse deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        JsonNode reply = context.readTree(
                MetadataLoad.current().map(load -> load.charging(parser)).orElse(parser));
        if (!reply.path("read-restrictions").valueStream().allMatch(ReadRestrictions::demandsNothing)) {
            throw ErrorCode.INVALID.error(
                    "Cannot follow a table with read-restrictions: Tidemark applies no row filter and no mask."
                            + " Give it an identity in the catalog that may read the whole table.");
        }
        String mode = reply.path("config").path(PLANNING_MODE).asText(modeOfCatalog);
        if (!mode.equalsIgnoreCase(BY_CLIENT)) {
            if (!allowsClientPlanning) {
                throw ErrorCode.INVALID.error("Cannot follow a table with " + PLANNING_MODE + "=" + mode
                        + ": Tidemark reads its manifests, and would serve rows that the catalog's plans withhold."
                        + " If it may read the whole table, put " + ALLOWED + "=true in the catalog's file.");
            }
            // Iceberg's client would insist on the endpoint for plans.
            reply.withObjectProperty("config").put(PLANNING_MODE, BY_CLIENT);
        }
        return IssuedSecrets.noted(LoadTableResponseParser.fromJson(reply));
    }

    private static boolean demandsNothing(JsonNode restriction) {
        return restriction.isNull()
                || (restriction.isArray() && restriction.isEmpty())
                || restriction.booleanValue()
                || restriction.path("type").asText().equals("true");
    }

    /** As that of Iceberg's client, which is not public. */
    ObjectMapper mapper() {
        ObjectMapper mapper = new ObjectMapper()
                .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
        RESTSerializers.registerAll(mapper);
        return mapper.registerModules(
                IssuedSecrets.noting(),
                new SimpleModule("read-restrictions").addDeserializer(LoadTableResponse.class, this));
    }
}

package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.rest.auth.OAuth2Util;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ConfigResponseParser;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.OAuthTokenResponse;

/** The tokens and keys that REST catalogs have sent to this process. Its log is shared, and so are they. */
final class IssuedSecrets {
    /** By identity, so each is known for as long as a client holds it. */
    private static final Cache<String, Boolean> HELD =
            Caffeine.newBuilder().weakKeys().build();

    /** An error may outlive the client that met it. */
    private static final Cache<String, Boolean> RECENT =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

    private IssuedSecrets() {}

    static Stream<String> all() {
        return Stream.of(HELD, RECENT).flatMap(known -> known.asMap().keySet().stream());
    }

    /** Reads the replies to a login and to a request for the configuration. */
    static SimpleModule noting() {
        return new SimpleModule("issued-secrets")
                .addDeserializer(
                        OAuthTokenResponse.class,
                        new StdDelegatingDeserializer<>(new StdConverter<JsonNode, OAuthTokenResponse>() {
                            @Override
                            public OAuthTokenResponse convert(JsonNode reply) {
                                OAuthTokenResponse login = OAuth2Util.tokenResponseFromJson(reply);
                                note(login.token());
                                return login;
                            }
                        }))
                .addDeserializer(
                        ConfigResponse.class,
                        new StdDelegatingDeserializer<>(new StdConverter<JsonNode, ConfigResponse>() {
                            @Override
                            public ConfigResponse convert(JsonNode reply) {
                                ConfigResponse config = ConfigResponseParser.fromJson(reply);
                                noteAmong(config.defaults());
                                noteAmong(config.overrides());
                                return config;
                            }
                        }));
    }

    static LoadTableResponse noted(LoadTableResponse table) {
        noteAmong(table.config());
        table.credentials().forEach(vended -> noteAmong(vended.config()));
        return table;
    }

    private static void noteAmong(Map<String, String> properties) {
        properties.forEach((name, value) -> {
            if (value != null && CatalogSecrets.namesASecret(name)) {
                note(value);
            }
        });
    }

    private static void note(String secret) {
        if (secret.length() >= CatalogSecrets.SHORTEST_IN_THE_LOG) {
            HELD.put(secret, true);
            RECENT.put(secret, true);
        }
    }
}

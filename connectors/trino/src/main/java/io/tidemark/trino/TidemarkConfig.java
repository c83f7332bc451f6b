package io.tidemark.trino;

import io.airlift.configuration.Config;
import io.airlift.configuration.ConfigDescription;
import io.airlift.configuration.ConfigSecuritySensitive;
import io.airlift.units.Duration;
import io.airlift.units.MinDuration;
import jakarta.validation.constraints.Pattern;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The catalog's properties beyond those of the Iceberg connector. */
public final class TidemarkConfig {
    private String uri = "";
    private Optional<String> token = Optional.empty();
    private Duration timeout = new Duration(30, TimeUnit.SECONDS);

    @Pattern(regexp = "https?://.+", message = "must name Tidemark's servers, as in http://a:18133,http://b:18133")
    public String getUri() {
        return uri;
    }

    @Config("tidemark.uri")
    public void setUri(String uri) {
        this.uri = uri;
    }

    public Optional<String> getToken() {
        return token;
    }

    @Config("tidemark.token")
    @ConfigSecuritySensitive
    public void setToken(String token) {
        this.token = Optional.of(token).filter(text -> !text.isEmpty());
    }

    @MinDuration("1ms")
    public Duration getTimeout() {
        return timeout;
    }

    @Config("tidemark.timeout")
    @ConfigDescription("How long a server that is alive may take over a plan")
    public void setTimeout(Duration timeout) {
        this.timeout = timeout;
    }
}

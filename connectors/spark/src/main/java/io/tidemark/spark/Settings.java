package io.tidemark.spark;

import io.tidemark.connector.Indexes;
import io.tidemark.connector.PlanClient;
import io.tidemark.connector.Source;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.jspecify.annotations.Nullable;

/** A session's {@code spark.tidemark.*}. */
record Settings(String uri, @Nullable String token, Duration timeout) {
    private static final Map<Settings, PlanClient> CLIENTS = new ConcurrentHashMap<>();

    static Settings of(SQLConf conf) {
        if (!Boolean.parseBoolean(
                conf.getConfString("spark.tidemark.enabled", "true").strip())) {
            throw new NoIndex("spark.tidemark.enabled is not true");
        }
        return ofStatements(conf);
    }

    static boolean requiresIndex(SQLConf conf) {
        String value = conf.getConfString(Requirement.SETTING, "false").strip();
        if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
            throw new IllegalArgumentException(
                    "Invalid " + Requirement.SETTING + " '" + value + "': use true or false");
        }
        return Boolean.parseBoolean(value);
    }

    static Indexes indexesOf(Source table, SQLConf conf) {
        PlanClient client = of(conf).client();
        return requiresIndex(conf) ? client.currentIndexes(table) : client.indexes(table);
    }

    /** Also while queries use no index. */
    static Settings ofStatements(SQLConf conf) {
        String uri = conf.getConfString("spark.tidemark.uri", "");
        if (uri.isBlank()) {
            throw new NoIndex("spark.tidemark.uri is not set");
        }
        return new Settings(
                uri,
                conf.getConfString("spark.tidemark.token", null),
                Duration.ofMillis(JavaUtils.timeStringAsMs(conf.getConfString("spark.tidemark.timeout", "30s"))));
    }

    /** Sessions share one, and with it the knowledge that the servers are away. */
    PlanClient client() {
        return CLIENTS.computeIfAbsent(this, settings -> new PlanClient(uri, token, timeout));
    }
}

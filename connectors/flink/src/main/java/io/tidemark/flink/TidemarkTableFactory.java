package io.tidemark.flink;

import java.time.Duration;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;

/** Makes the tables that have {@code 'connector' = 'tidemark'}. */
public final class TidemarkTableFactory implements DynamicTableSourceFactory {
    private static final ConfigOption<String> SERVERS = text("uri");
    private static final ConfigOption<String> TABLE = text("table");
    private static final ConfigOption<String> TOKEN = text("token");
    private static final ConfigOption<String> INDEX = text("index");
    private static final ConfigOption<Duration> MAX_LAG =
            ConfigOptions.key("max-lag").durationType().defaultValue(Duration.ZERO);

    @Override
    public String factoryIdentifier() {
        return "tidemark";
    }

    @Override
    public Set<ConfigOption<?>> requiredOptions() {
        return Set.of(SERVERS, TABLE);
    }

    @Override
    public Set<ConfigOption<?>> optionalOptions() {
        return Set.of(TOKEN, INDEX, MAX_LAG);
    }

    @Override
    public DynamicTableSource createDynamicTableSource(Context context) {
        FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
        helper.validate();
        ReadableConfig given = helper.getOptions();
        return new TidemarkTableSource(
                new TableOptions(
                        given.get(SERVERS), given.get(TABLE), given.get(TOKEN), given.get(INDEX), given.get(MAX_LAG)),
                (RowType) context.getPhysicalRowDataType().getLogicalType(),
                Set.of());
    }

    private static ConfigOption<String> text(String name) {
        return ConfigOptions.key(name).stringType().noDefaultValue();
    }
}

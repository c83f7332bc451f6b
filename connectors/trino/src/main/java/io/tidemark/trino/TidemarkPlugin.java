package io.tidemark.trino;

import io.airlift.configuration.ConfigBinder;
import io.trino.plugin.base.Versions;
import io.trino.plugin.iceberg.IcebergConnector;
import io.trino.plugin.iceberg.IcebergConnectorFactory;
import io.trino.spi.Plugin;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

public final class TidemarkPlugin implements Plugin {
    @Override
    public Iterable<ConnectorFactory> getConnectorFactories() {
        return List.of(new Factory());
    }

    @Override
    public Set<Class<?>> getFunctions() {
        return Set.of(DistinctValuesSketch.class);
    }

    private static final class Factory implements ConnectorFactory {
        @Override
        public String getName() {
            return "tidemark_iceberg";
        }

        @Override
        public Connector create(String catalog, Map<String, String> properties, ConnectorContext context) {
            Versions.checkStrictSpiVersionMatch(context, this);
            return new TidemarkConnector((IcebergConnector) IcebergConnectorFactory.createConnector(
                    catalog,
                    properties,
                    context,
                    binder -> ConfigBinder.configBinder(binder).bindConfig(TidemarkConfig.class),
                    Optional.empty()));
        }
    }
}

package io.tidemark.iceberg.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.transport.TIOStreamTransport;
import org.junit.jupiter.api.Test;

class HiveMetastoreTest {
    @Test
    void theChosenCatalogIsTheRequestsFourthField() throws TException {
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        TBinaryProtocol wire = new TBinaryProtocol(new TIOStreamTransport(InputStream.nullInputStream(), sent));
        HiveMetastore metastore = new HiveMetastore(Map.of("hadoop.metastore.catalog.default", "prod"));

        assertThatThrownBy(() -> metastore.ask(wire, TableIdentifier.of("db", "t")))
                .isInstanceOf(TException.class);
        assertThat(sent.toString(UTF_8)).endsWith("\13\0\4\0\0\0\4prod\0\0");
    }
}

package io.tidemark.iceberg.follow;

import io.tidemark.core.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchIcebergTableException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.thrift.TApplicationException;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.protocol.TField;
import org.apache.thrift.protocol.TMessage;
import org.apache.thrift.protocol.TMessageType;
import org.apache.thrift.protocol.TProtocol;
import org.apache.thrift.protocol.TProtocolUtil;
import org.apache.thrift.protocol.TType;
import org.apache.thrift.transport.TSocket;
import org.jspecify.annotations.Nullable;

/** Asks a Hive metastore where a table's metadata is. That is one call, for which Hive's own client would bring all of Hadoop. */
record HiveMetastore(Map<String, String> properties) {
    private static final int TIMEOUT_MILLIS = 8_000;
    private static final String CATALOG = "metastore.catalog.default";

    /** The fields of the reply, by Thrift's ids: the result's table's parameters, and the messages of two exceptions. */
    private static final String PARAMETERS = "/0/1/9/";

    private static final String FAILURE = "/1/1";
    private static final String NO_SUCH_TABLE = "/2/1";

    /** Whether the operator has added Iceberg's client for Hive, as Kerberos and TLS need. */
    static boolean hasOwnClient() {
        return HiveMetastore.class.getResource("/" + CatalogUtil.ICEBERG_CATALOG_HIVE.replace('.', '/') + ".class")
                != null;
    }

    /** Which of a metastore's catalogs the properties choose, or null for its default one. */
    static @Nullable String catalogIn(Map<String, String> properties) {
        return properties.getOrDefault("hadoop." + CATALOG, properties.get(CATALOG));
    }

    String metadataFileOf(TableIdentifier table) {
        Map<String, String> reply = askAny(table);
        if (reply.containsKey(NO_SUCH_TABLE)) {
            throw new NoSuchTableException("%s", reply.get(NO_SUCH_TABLE));
        }
        if (reply.containsKey(FAILURE)) {
            throw new IllegalStateException(reply.get(FAILURE));
        }
        String location = reply.get(PARAMETERS + "metadata_location");
        if (location == null || !"iceberg".equalsIgnoreCase(reply.get(PARAMETERS + "table_type"))) {
            throw new NoSuchIcebergTableException("%s", table);
        }
        return location;
    }

    private Map<String, String> askAny(TableIdentifier table) {
        TException failure = null;
        for (String text : properties.getOrDefault(CatalogProperties.URI, "").split(",", -1)) {
            Matcher address = Pattern.compile("thrift://(.+):([0-9]{1,5})/?").matcher(text.strip());
            if (!address.matches()) {
                throw ErrorCode.INVALID.error("Invalid Hive catalog: it needs a line such as uri=thrift://host:9083");
            }
            try (TSocket socket = new TSocket(address.group(1), Integer.parseInt(address.group(2)), TIMEOUT_MILLIS)) {
                socket.open();
                return ask(new TBinaryProtocol(socket), table);
            } catch (TException e) {
                failure = e;
            }
        }
        throw new IllegalStateException(
                "No metastore answers. One that has Kerberos or TLS, or is older than Hive 2.3, needs Iceberg's client on TIDEMARK_CLASSPATH",
                failure);
    }

    Map<String, String> ask(TProtocol wire, TableIdentifier table) throws TException {
        wire.writeMessageBegin(new TMessage("get_table_req", TMessageType.CALL, 1));
        wire.writeFieldBegin(new TField("req", TType.STRUCT, (short) 1));
        wire.writeFieldBegin(new TField("dbName", TType.STRING, (short) 1));
        wire.writeString(table.namespace().toString());
        wire.writeFieldBegin(new TField("tblName", TType.STRING, (short) 2));
        wire.writeString(table.name());
        if (catalogIn(properties) instanceof String catalog) {
            wire.writeFieldBegin(new TField("catName", TType.STRING, (short) 4));
            wire.writeString(catalog);
        }
        wire.writeFieldStop();
        wire.writeFieldStop();
        wire.getTransport().flush();
        if (wire.readMessageBegin().type == TMessageType.EXCEPTION) {
            throw TApplicationException.readFrom(wire);
        }
        Map<String, String> texts = new HashMap<>();
        readStruct(wire, "", texts);
        return texts;
    }

    private static void readStruct(TProtocol wire, String parent, Map<String, String> texts) throws TException {
        for (TField field = wire.readFieldBegin(); field.type != TType.STOP; field = wire.readFieldBegin()) {
            String path = parent + "/" + field.id;
            if (path.equals(FAILURE) || path.equals(NO_SUCH_TABLE)) {
                texts.put(path, wire.readString());
            } else if (PARAMETERS.equals(path + "/")) {
                for (int left = wire.readMapBegin().size; left > 0; left--) {
                    texts.put(PARAMETERS + wire.readString(), wire.readString());
                }
            } else if (parent.isEmpty() || PARAMETERS.startsWith(path + "/")) {
                readStruct(wire, path, texts);
            } else {
                TProtocolUtil.skip(wire, field.type);
            }
        }
    }
}

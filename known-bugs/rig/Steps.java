import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;

/**
 * The calls to Iceberg Java of which Spark's statements on the table t (id, status) consist, one {"step", "key"} a line.
 * Arguments: the server's URL, and the catalog's properties as JSON.
 */
public class Steps {
    @SuppressWarnings("unchecked")
    public static void main(String[] args) throws Exception {
        ObjectMapper json = new ObjectMapper();
        Map<String, String> properties = json.readValue(args[1], Map.class);
        properties.putIfAbsent("uri", args[0] + "/iceberg");
        RESTCatalog catalog = new RESTCatalog();
        catalog.setConf(new Configuration());
        catalog.initialize("tm", properties);
        Table table = catalog.loadTable(TableIdentifier.of("default", "t"));
        TableScan chosen = null;
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = in.readLine()) != null; ) {
            JsonNode request = json.readTree(line);
            Map<String, Object> reply = Map.of("rows", List.of());
            try {
                switch (request.get("step").asText()) {
                    case "refresh" -> table.refresh();
                    case "choose" -> chosen = table.newScan().useSnapshot(table.currentSnapshot().snapshotId());
                    case "scan" -> {
                        try (var tasks = chosen.planFiles()) {
                            tasks.forEach(task -> {});
                        }
                    }
                    case "append" -> table.newAppend().appendFile(rowOf(table, request.get("key").asLong())).set("engine-name", "spark").commit();
                    default -> throw new IllegalArgumentException(line);
                }
            } catch (RuntimeException failure) {
                reply = Map.of("error", failure.toString());
            }
            System.out.println("REPLY " + json.writeValueAsString(reply));
        }
        System.exit(0);
    }

    private static DataFile rowOf(Table table, long key) throws IOException {
        DataWriter<Record> writer = Parquet.writeData(table.io().newOutputFile(table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet")))
                .forTable(table).createWriterFunc(GenericParquetWriter::create).build();
        try (writer) {
            writer.write(GenericRecord.create(table.schema()).copy("id", key, "status", "announced"));
        }
        return writer.toDataFile();
    }
}

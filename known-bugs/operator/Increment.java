import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.rest.RESTCatalog;

/** Prints the ids that were appended after a snapshot, as a stream that resumes reads them. Arguments: URL, table, snapshot id. */
public class Increment {
    public static void main(String[] args) {
        RESTCatalog catalog = new RESTCatalog();
        catalog.setConf(new Configuration());
        catalog.initialize("tm", Map.of("uri", args[0] + "/iceberg", "warehouse", "streams"));
        Table table = catalog.loadTable(TableIdentifier.of("default", args[1]));
        List<Long> ids = new ArrayList<>();
        try {
            IcebergGenerics.read(table).appendsAfter(Long.parseLong(args[2])).build().forEach(row -> ids.add((Long) row.getField("id")));
            ids.sort(null);
            System.out.println("READ " + ids);
        } catch (RuntimeException refused) {
            System.out.println("READ error");
        }
        System.exit(0);
    }
}

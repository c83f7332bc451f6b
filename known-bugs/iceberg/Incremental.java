import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.rest.RESTCatalog;

/** Prints the ids that the last commit added with x >= 0. Arguments: the server's URL, and the folder of a plain table. */
public class Incremental {
    public static void main(String[] args) {
        RESTCatalog catalog = new RESTCatalog();
        catalog.setConf(new Configuration());
        catalog.initialize("tm", Map.of("uri", args[0] + "/iceberg"));
        for (Table table : List.of(catalog.loadTable(TableIdentifier.of("default", "t")), new HadoopTables().load(args[1]))) {
            List<String> ids = new ArrayList<>();
            try {
                IcebergGenerics.read(table).appendsAfter(table.currentSnapshot().parentId()).where(Expressions.greaterThanOrEqual("x", 0.0))
                        .build().forEach(row -> ids.add(row.getField("id").toString()));
                System.out.println("READ " + ids.stream().sorted().toList());
            } catch (RuntimeException refused) {
                System.out.println("READ error");
            }
        }
        System.exit(0);
    }
}

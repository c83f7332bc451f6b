package io.tidemark.bench;

import io.tidemark.bench.lake.Lake;
import io.tidemark.bench.workload.TableShape;
import picocli.CommandLine.Option;

/** The flags that say what the customer's table begins with. */
final class CustomerTable {
    @Option(names = "--seed", description = "Decides every value. Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(names = "--files", description = "Files before ingest begins. Default: ${DEFAULT-VALUE}.")
    int files = 1_200;

    @Option(names = "--rows-per-file", description = "Default: ${DEFAULT-VALUE}, which make 540 MB.")
    int rowsPerFile = Lake.CUSTOMER_ROWS_PER_FILE;

    @Option(names = "--key", description = "shipment (the default), composite, or none for writers that only append.")
    TableShape.Key key = TableShape.Key.SHIPMENT;

    TableShape shape() {
        return new TableShape(
                seed, (long) files * rowsPerFile, rowsPerFile, TableShape.Width.CUSTOMER, key, TableShape.Ids.UUID);
    }
}

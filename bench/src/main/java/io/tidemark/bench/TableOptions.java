package io.tidemark.bench;

import io.tidemark.bench.workload.TableShape;
import picocli.CommandLine.Option;

/** The flags that choose a benchmark table. */
final class TableOptions {
    @Option(names = "--seed", description = "Decides every value. Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(names = "--rows", description = "Rows before ingest begins. Default: ${DEFAULT-VALUE}.")
    long rows = 20_000_000;

    @Option(names = "--rows-per-file", description = "Default: ${DEFAULT-VALUE}.")
    int rowsPerFile = 131_072;

    @Option(names = "--table", description = "narrow (31 bytes a row, the default) or wide (4 KB).")
    TableShape.Width width = TableShape.Width.NARROW;

    @Option(names = "--key", description = "shipment (the default), composite (with event_seq) or none.")
    TableShape.Key key = TableShape.Key.SHIPMENT;

    @Option(names = "--ids", description = "uuid (the default), prefixed (PW-2027-000...) or integer.")
    TableShape.Ids ids = TableShape.Ids.UUID;

    TableShape shape() {
        return new TableShape(seed, rows, rowsPerFile, width, key, ids);
    }
}

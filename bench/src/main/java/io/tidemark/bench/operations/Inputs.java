package io.tidemark.bench.operations;

import io.tidemark.bench.rig.Dataset;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.Table;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.text.MediaType;
import io.tidemark.format.text.RowOutput;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * What each way is given: files to import, as many new rows to write, and a tenth as many keys to delete.
 *
 * @param liveKey one that is written and not deleted
 */
record Inputs(
        Workload workload,
        String folder,
        List<String> files,
        List<Object[]> rows,
        Path rowsCsv,
        List<Object[]> keys,
        Path keysCsv,
        String liveKey) {
    private static final int ROWS_PER_FILE = 131_072;

    static Inputs make(Rig rig, int count, long seed, Path scratch) throws IOException {
        TableShape shape = new TableShape(
                seed, count, ROWS_PER_FILE, TableShape.Width.NARROW, TableShape.Key.SHIPMENT, TableShape.Ids.UUID);
        Workload workload = new Workload(shape, Traffic.NONE);
        Dataset dataset = new Dataset(rig.files().subList(0, 1), rig.scheduler(), workload);
        dataset.generate(0, 1);
        Schema schema = Schemas.create(workload.rows().columns(), shape.keyColumns());
        List<Object[]> rows = LongStream.range(count, 2L * count)
                .mapToObj(key -> workload.rows().row(key, key))
                .toList();
        List<Object[]> keys = LongStream.range(0, count / 10)
                .mapToObj(key -> workload.rows().keyValues(key * 10))
                .toList();
        return new Inputs(
                workload,
                dataset.folderUris().getFirst(),
                dataset.uris(),
                rows,
                save(scratch.resolve("rows.csv"), schema.columns(), rows),
                keys,
                save(scratch.resolve("keys.csv"), schema.keyColumns(), keys),
                (String) rows.getLast()[0]);
    }

    long liveRows() {
        return 2L * rows.size() - keys.size();
    }

    Table newTable(Rig rig) {
        String name = "operations_" + rig.scheduler().uniqueName().substring(0, 8);
        return rig.client()
                .createTable(name, workload.rows().columns(), workload.shape().keyColumns(), null);
    }

    private static Path save(Path file, List<Column> columns, List<Object[]> rows) throws IOException {
        try (OutputStream bytes = new BufferedOutputStream(Files.newOutputStream(file))) {
            RowOutput csv = RowOutput.open(MediaType.CSV, bytes, columns, 0);
            rows.forEach(csv::write);
            csv.finishWith(Map.of());
        }
        return file;
    }
}

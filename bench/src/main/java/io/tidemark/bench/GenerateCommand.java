package io.tidemark.bench;

import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.Dataset;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "generate",
        description = "Writes a table's Parquet files on all cores. Files that are already there are kept.",
        footer = "%nExample: tidemark bench generate --rows 300000000 --data /var/tmp/shipments")
final class GenerateCommand implements Runnable {
    record Result(TableShape table, List<String> folders, int filesWritten, double seconds, int files, long bytes) {}

    @Spec
    CommandSpec command;

    @Mixin
    TableOptions table;

    @Option(
            names = "--data",
            required = true,
            split = ",",
            description = "Folders or s3:// places, which share the files.")
    List<String> data;

    @Option(names = "--shards", description = "How many machines share the work. Default: ${DEFAULT-VALUE}.")
    int shards = 1;

    @Option(names = "--shard", description = "This machine's number, from 0.")
    int shard;

    @Override
    public void run() {
        if (shard < 0 || shard >= shards) {
            throw ErrorCode.INVALID.error("Invalid --shard " + shard + ": it must be from 0 to " + (shards - 1));
        }
        List<ObjectStore> places =
                data.stream().map(StoreConfig::address).map(Stores::openPlain).toList();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            Dataset dataset = new Dataset(places, scheduler, new Workload(table.shape(), Traffic.NONE));
            long start = System.nanoTime();
            int written = dataset.generate(shard, shards);
            double seconds = Window.since(start).seconds();
            List<ObjectInfo> files = dataset.list(shard, shards);
            long bytes = files.stream().mapToLong(ObjectInfo::size).sum();
            command.commandLine()
                    .getOut()
                    .println(JsonLine.of(
                            new Result(table.shape(), dataset.folderUris(), written, seconds, files.size(), bytes)));
        } finally {
            places.forEach(ObjectStore::close);
        }
    }
}

package io.tidemark.bench;

import io.tidemark.bench.rig.Dataset;
import io.tidemark.bench.rig.StoreLoad;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "stores",
        description =
                "Measures the rates that stores give one machine, on generated files of 2 MiB or more. Run it on many at once, and add up.",
        footer = "%nExample: tidemark bench stores --rows 300000000 --data /var/tmp/shipments")
final class StoresCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    TableOptions table;

    @Option(
            names = "--data",
            required = true,
            split = ",",
            description = "The places that the files were generated in.")
    List<String> data;

    @Option(names = "--seconds", description = "For each kind of request. Default: ${DEFAULT-VALUE}.")
    int seconds = 10;

    @Option(names = "--start-at", description = "A Unix time in seconds, to keep machines in step. Default: now.")
    long startAt;

    @Override
    public void run() {
        List<ObjectStore> places =
                data.stream().map(StoreConfig::address).map(Stores::openPlain).toList();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            StoreLoad load = new StoreLoad(
                    new Dataset(places, scheduler, new Workload(table.shape(), Traffic.NONE)),
                    table.shape().files(),
                    scheduler);
            long untilStart = Math.max(0, 1000 * startAt - scheduler.nowMillis());
            // This also has the code compiled.
            load.measure(StoreLoad.Kind.SMALL_READ, Duration.ofMillis(untilStart));
            List<StoreLoad.Rate> rates = Stream.of(StoreLoad.Kind.values())
                    .map(kind -> load.measure(kind, Duration.ofSeconds(seconds)))
                    .toList();
            command.commandLine().getOut().println(JsonLine.of(rates));
        } finally {
            places.forEach(ObjectStore::close);
        }
    }
}

package io.tidemark.bench;

import io.tidemark.bench.lake.Lake;
import io.tidemark.bench.lake.Shares;
import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.PooledLimit;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.rig.SmallServer;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "share",
        description =
                "Serves one machine's share of the customer's table as S3 would, in a bucket that the cluster uses too."
                        + " It runs until it is stopped.",
        footer = "%nExample: tidemark bench share --files 240000 --dealer m:9000 --listen s1:9000")
final class ShareCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    CustomerTable table;

    @Option(
            names = "--dealer",
            paramLabel = "HOST:PORT",
            description =
                    "The share that says which file to write next, and keeps the limits. Without it, this machine has no files.")
    @Nullable
    String dealer;

    @Option(names = "--most-files", description = "Each takes 4.7 MB of disk. Default: ${DEFAULT-VALUE}.")
    int mostFiles = 2_900;

    @Mixin
    RigOptions rigOptions;

    @Override
    public Integer call() {
        if (!rigOptions.servesOtherMachines()) {
            throw ErrorCode.INVALID.error("A share needs --listen");
        }
        Console console = new Console(command.commandLine().getErr());
        CompletableFuture<List<DataFile>> written = new CompletableFuture<>();
        try (SystemScheduler scheduler = new SystemScheduler();
                ImitatedS3 s3 = new ImitatedS3(rigOptions, scheduler);
                SmallServer _ = Shares.serve(s3, table.shape(), written)) {
            List<DataFile> files = dealer == null
                    ? List.of()
                    : Lake.writeShare(s3, scheduler, table.shape(), Shares.numbersFrom(dealer, mostFiles));
            PooledLimit days = new PooledLimit(scheduler);
            s3.limitPrefixes(_ -> ImitatedS3.READS_PER_PREFIX);
            s3.limitReadsWithOtherMachines(path -> Lake.Part.of(path) != Lake.Part.FIRST_FILES || days.admits(path));
            written.complete(files);
            console.say("Serving %,d files", files.size());
            while (dealer != null) {
                scheduler.sleep(PooledLimit.BETWEEN_REPORTS);
                try {
                    days.reportTo(Shares.keeperAt(dealer));
                } catch (TidemarkException e) {
                    console.say("FAULT: some reads had no limit. %s", e.getMessage());
                }
            }
            return scheduler.await(new CompletableFuture<Integer>());
        }
    }
}

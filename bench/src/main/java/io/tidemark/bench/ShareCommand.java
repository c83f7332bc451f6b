package io.tidemark.bench;

import io.tidemark.bench.lake.Lake;
import io.tidemark.bench.lake.Shares;
import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.rig.SmallServer;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
        footer = "%nExample: tidemark bench share --files 240000 --shares 96 --share 0 --listen s1:9000")
final class ShareCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    CustomerTable table;

    @Option(names = "--shares", description = "How many machines hold the files. Default: ${DEFAULT-VALUE}.")
    int shares = 1;

    @Option(names = "--share", description = "This machine's, from 0. Without it, the machine has no files.")
    @Nullable
    Integer share;

    @Mixin
    RigOptions rigOptions;

    @Override
    public Integer call() {
        if (!rigOptions.servesOtherMachines() || (share != null && (share < 0 || share >= shares))) {
            throw ErrorCode.INVALID.error("A share needs --listen, and --share must be from 0 to below --shares");
        }
        Console console = new Console(command.commandLine().getErr());
        CompletableFuture<List<DataFile>> written = new CompletableFuture<>();
        try (SystemScheduler scheduler = new SystemScheduler();
                ImitatedS3 s3 = new ImitatedS3(rigOptions, scheduler);
                SmallServer _ = Shares.serve(s3, table.shape(), written)) {
            // Every share has files of every day, so each takes its part of a day's limit.
            s3.limitPrefixes(path -> Lake.Part.of(path) == Lake.Part.FIRST_FILES
                    ? Math.ceilDiv(ImitatedS3.READS_PER_PREFIX, shares)
                    : ImitatedS3.READS_PER_PREFIX);
            written.complete(
                    share == null
                            ? List.of()
                            : Lake.writeShare(
                                    s3,
                                    scheduler,
                                    table.shape(),
                                    IntStream.iterate(share, file -> file < table.files, file -> file + shares)));
            console.say("Serving %,d files", written.join().size());
            return scheduler.await(new CompletableFuture<Integer>());
        }
    }
}

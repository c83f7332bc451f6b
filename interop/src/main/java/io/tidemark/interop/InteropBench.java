package io.tidemark.interop;

import io.tidemark.client.TidemarkClient;
import io.tidemark.interop.covered.CoveredBench;
import io.tidemark.node.local.LocalCluster;
import java.net.URI;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code interop/bench}. Each benchmark checks its answers, and prints one line of JSON last. */
@Command(
        name = "interop/bench",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        subcommands = {
            AppendBench.class,
            CoveredBench.class,
            DeltaBench.class,
            FlinkBench.class,
            FollowBench.class,
            PaceBench.class,
            SparkBench.class,
            SparkExtensionBench.class,
            SqlBench.class,
            TrinoBench.class
        })
public final class InteropBench {
    private InteropBench() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new InteropBench())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    public static TidemarkClient connect(LocalCluster cluster) {
        return TidemarkClient.builder(
                        cluster.serverUrls().stream().map(URI::create).toList())
                .build();
    }
}

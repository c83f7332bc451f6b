package io.tidemark.simulation;

import io.tidemark.simulation.mutation.MutationsCommand;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The program behind {@code bin/simulate}. */
@Command(
        name = "bin/simulate",
        description = "Runs a simulated cluster under faults, once for each seed.",
        showDefaultValues = true,
        subcommands = MutationsCommand.class)
public final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--first", description = "The first seed.")
    private long first = 1;

    @Option(names = "--seeds", description = "How many seeds to run.")
    private long seeds = 1000;

    @Option(names = "--threads", description = "How many to run at once.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--failures", description = "Stop after this many failures.")
    private int mostFailures = 1;

    @Option(names = "--trace", description = "Print every record, fault, request and log line, on one thread.")
    private boolean trace;

    @Option(names = "--paths", description = "Print how many seeds reached each rare path.")
    private boolean paths;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        long startNanos = System.nanoTime();
        Campaign campaign = Campaign.run(
                first, seeds, trace ? 1 : Math.max(1, threads), mostFailures, trace ? System.out::println : null);
        if (paths) {
            campaign.seedsByPath()
                    .forEach((path, count) -> System.out.printf(
                            Locale.ROOT,
                            "%,9d  %s%n",
                            count,
                            path.name().toLowerCase(Locale.ROOT).replace('_', ' ')));
        }
        for (SeedResult result : campaign.failures()) {
            System.out.println(result.complaint());
            if (trace && result.failure() instanceof Throwable failure) {
                failure.printStackTrace(System.out);
            }
        }
        double cpuSeconds = ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis()
                / 1e3;
        System.out.println(campaign.summary());
        System.out.printf(
                Locale.ROOT,
                "%.0f s, %.1f seeds a core-second%n",
                (System.nanoTime() - startNanos) / 1e9,
                campaign.seeds() / cpuSeconds);
        return campaign.failures().isEmpty() ? 0 : 1;
    }
}

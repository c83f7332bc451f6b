package io.tidemark.simulation.mutation;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs seeds against each mutation until one fails, and prints a Markdown table. */
@Command(
        name = "mutations",
        description = "Takes each rule out of the product and looks for a seed that notices.",
        showDefaultValues = true)
public final class MutationsCommand implements Callable<Integer> {
    private static final int THREADS_PER_MUTATION = 4;
    private static final int CONTROL_SEEDS = 300;
    private static final int MOST_SYMPTOM_CHARACTERS = 110;
    private static final Pattern FAILURE = Pattern.compile("Seed ([0-9]+) failed: (.*)");

    private static final Pattern FAILED_TEST = Pattern.compile("ERROR]   (\\w+Test\\.[\\w:]+)");

    private final Path checkout = Path.of(System.getProperty("tidemark.home", "."));

    private record Finding(Mutation mutation, boolean caught, String seed, String symptom) {}

    @Parameters(description = "Only the mutations with these names.")
    private List<String> names = List.of();

    @Option(names = "--seeds", description = "Give a mutation up after this many seeds.")
    private long seeds = 20_000;

    @Option(names = "--threads", description = "How many seeds to run at once, in all.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    @Override
    public Integer call() {
        List<String> known = Mutations.ALL.stream().map(Mutation::name).toList();
        if (!known.containsAll(names)) {
            System.err.println("Invalid mutations " + names + ": choose from " + known);
            return 2;
        }
        System.out.println("| Name | Rule | Mutation | First seed that fails | How |\n| --- | --- | --- | --- | --- |");
        boolean allCaught = true;
        try (ExecutorService pool = Executors.newFixedThreadPool(Math.max(1, threads / THREADS_PER_MUTATION))) {
            for (CompletableFuture<Finding> trial : Mutations.ALL.stream()
                    .filter(mutation -> names.isEmpty() || names.contains(mutation.name()))
                    .map(mutation -> CompletableFuture.supplyAsync(() -> tryOut(mutation), pool))
                    .toList()) {
                Finding found = trial.join();
                Mutation mutation = found.mutation();
                System.out.println("| "
                        + String.join(
                                " | ",
                                mutation.name(),
                                mutation.rule(),
                                mutation.change(),
                                found.seed(),
                                found.symptom())
                        + " |");
                allCaught &= found.caught();
            }
        }
        return allCaught ? 0 : 1;
    }

    private Finding tryOut(Mutation mutation) {
        try {
            if (mutation.test() instanceof String test) {
                return runTest(mutation, test);
            }
            String output = simulate(mutation.name(), mutation.allEdits(), 1, seeds);
            Matcher failure = FAILURE.matcher(output);
            if (!failure.find()) {
                return new Finding(
                        mutation, false, "NONE", output.lines().findFirst().orElse(""));
            }
            String seed = failure.group(1);
            String control = mutation.groundwork().isEmpty()
                    ? simulate(mutation.name(), List.of(), Long.parseLong(seed), 1)
                    : simulate(
                            mutation.name(), mutation.groundwork(), 1, Math.max(CONTROL_SEEDS, Long.parseLong(seed)));
            if (!control.contains(" 0 failed")) {
                return new Finding(
                        mutation,
                        false,
                        seed,
                        "FAILS WITH THE RULE TOO: "
                                + control.lines().findFirst().orElse(""));
            }
            String symptom =
                    failure.group(2).replaceAll("\\S*/|io\\.tidemark\\.\\w+\\.|(?<=[0-9a-f]{4})[0-9a-f]{28}", "");
            return new Finding(
                    mutation, true, seed, symptom.substring(0, Math.min(symptom.length(), MOST_SYMPTOM_CHARACTERS)));
        } catch (IOException | IllegalArgumentException e) {
            return new Finding(mutation, false, "NOT RUN", String.valueOf(e.getMessage()));
        }
    }

    /** One at a time, since each runs Maven. That it passes with the rule is for {@code bin/test} to show. */
    private synchronized Finding runTest(Mutation mutation, String test) throws IOException {
        Path patch = compile(mutation.name(), mutation.allEdits()).toAbsolutePath();
        Process run = new ProcessBuilder(
                        checkout.resolve("bin/test").toString(),
                        "--fast",
                        test,
                        "-pl",
                        "simulation",
                        "-am",
                        "-Dtidemark.patch=" + patch)
                .redirectErrorStream(true)
                .start();
        String output = new String(run.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        Matcher failure = FAILED_TEST.matcher(output);
        return failure.find()
                ? new Finding(mutation, true, "scripted", failure.group(1))
                : new Finding(mutation, false, "NONE", test);
    }

    private Path compile(String name, List<Edit> edits) throws IOException {
        // A folder for each set of edits, so that no class of another patch is left in it.
        Path patch =
                checkout.resolve("simulation/target/mutations/" + name + "-" + Integer.toHexString(edits.hashCode()));
        if (!edits.isEmpty()) {
            PatchedBuild.compile(checkout, edits, patch);
        }
        return patch;
    }

    private String simulate(String name, List<Edit> edits, long first, long count) throws IOException {
        return ChildSimulation.run(
                List.of(compile(name, edits)),
                "--first",
                first,
                "--seeds",
                count,
                "--threads",
                Math.clamp(threads, 1, THREADS_PER_MUTATION));
    }
}

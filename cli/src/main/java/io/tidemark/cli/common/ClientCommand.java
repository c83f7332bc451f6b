package io.tidemark.cli.common;

import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that talks to a running cluster. */
@Command(sortOptions = false, abbreviateSynopsis = true, footerHeading = "%nExamples:%n")
public abstract class ClientCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--json", description = "Print JSON, for scripts.")
    private boolean json;

    @ArgGroup(validate = false, heading = "%nCluster:%n")
    private Connection connection = new Connection();

    protected abstract void run(TidemarkClient client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        try (TidemarkClient client = connection.builder(terminal()).build()) {
            run(client);
        }
        return ExitCode.OK;
    }

    protected final Terminal terminal() {
        return Terminal.of(spec);
    }

    protected final Connection connection() {
        return connection;
    }

    protected final boolean json() {
        return json;
    }

    /** Prints the result as one line of JSON, or else runs {@code forPeople}. */
    protected final void report(Object result, Runnable forPeople) throws IOException {
        if (json) {
            terminal().println(Json.MAPPER.writeValueAsString(result));
        } else {
            forPeople.run();
        }
    }

    protected final void report(Object result, String forPeople) throws IOException {
        report(result, () -> terminal().println(Words.printable(forPeople)));
    }

    protected final <T> void printTable(List<String> header, List<T> items, Function<T, List<String>> cells) {
        TextTable table = new TextTable(terminal()::println, header);
        items.forEach(item -> table.add(cells.apply(item)));
        table.flush();
    }
}

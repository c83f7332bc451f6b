package io.tidemark.cli;

import io.tidemark.bench.BenchCommand;
import io.tidemark.bench.DemoCommand;
import io.tidemark.cli.cluster.BackupCommand;
import io.tidemark.cli.cluster.ClusterCommand;
import io.tidemark.cli.cluster.InitCommand;
import io.tidemark.cli.cluster.RestoredCommand;
import io.tidemark.cli.cluster.RetireStoreCommand;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.iceberg.ExportCommand;
import io.tidemark.cli.index.IndexCommand;
import io.tidemark.cli.read.LookupCommand;
import io.tidemark.cli.read.QueryCommand;
import io.tidemark.cli.read.ScanCommand;
import io.tidemark.cli.table.CleanCommand;
import io.tidemark.cli.table.CompactCommand;
import io.tidemark.cli.table.FollowTable;
import io.tidemark.cli.table.MapCommand;
import io.tidemark.cli.table.RepairCommand;
import io.tidemark.cli.table.TableCommand;
import io.tidemark.cli.table.TimelineCommand;
import io.tidemark.cli.table.UnerasedCommand;
import io.tidemark.cli.write.DeleteCommand;
import io.tidemark.cli.write.ImportCommand;
import io.tidemark.cli.write.WriteCommand;
import io.tidemark.core.ErrorCode;
import io.tidemark.node.NodeCommand;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. A command reports a failure by throwing {@link TidemarkException}. */
@Command(
        name = "tidemark",
        description = "Exact indexes for live Parquet tables on object storage.",
        version = "tidemark 0.6.0",
        mixinStandardHelpOptions = true,
        usageHelpWidth = 100,
        scope = ScopeType.INHERIT)
public final class Main implements Terminal.Owner {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            InitCommand.class,
            NodeCommand.class,
            RetireStoreCommand.class,
            TableCommand.class,
            FollowTable.class,
            ImportCommand.class,
            ExportCommand.class,
            WriteCommand.class,
            DeleteCommand.class,
            ScanCommand.class,
            IndexCommand.class,
            LookupCommand.class,
            QueryCommand.class,
            TimelineCommand.class,
            MapCommand.class,
            CompactCommand.class,
            CleanCommand.class,
            UnerasedCommand.class,
            RepairCommand.class,
            BackupCommand.class,
            RestoredCommand.class,
            BenchCommand.class,
            CommandLine.HelpCommand.class);

    private final Terminal terminal;

    private Main(Terminal terminal) {
        this.terminal = terminal;
    }

    public static void main(String[] arguments) {
        // Iceberg's library tells of every scan, as in an export.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.iceberg", "warn");
        Terminal terminal = Terminal.system();
        System.exit(ArgumentBytes.whyGarbled(arguments)
                .map(reason -> new Failures(terminal, arguments).report(ErrorCode.INVALID, reason))
                .orElseGet(() -> run(terminal, arguments)));
    }

    /** Returns the exit status. */
    public static int run(Terminal terminal, String... arguments) {
        Failures failures = new Failures(terminal, arguments);
        CommandLine root = new CommandLine(new Main(terminal));
        commandsFor(arguments).forEach(root::addSubcommand);
        root.setOut(new PrintWriter(terminal.out(), true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(terminal.err(), true, StandardCharsets.UTF_8))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(failures)
                .setExecutionExceptionHandler(failures);
        root.getCommandSpec()
                .usageMessage()
                .footerHeading("%nFrom a folder of Parquet files to a lookup:%n")
                .footer(
                        "  tidemark cluster up --allow ./parcels",
                        "  tidemark import parcels ./parcels",
                        "  tidemark index create parcels postcode",
                        "  tidemark lookup parcels postcode 'SW1A 1AA'");
        return root.execute(arguments);
    }

    /** Reading every command's options would take longer than a lookup does. */
    private static List<Class<?>> commandsFor(String[] arguments) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0])
                        && command != CommandLine.HelpCommand.class)
                .toList();
        return named.isEmpty() ? COMMANDS : named;
    }

    @Override
    public Terminal terminal() {
        return terminal;
    }
}

package io.tidemark.bench;

import picocli.CommandLine.Command;

/** {@code tidemark bench}. */
@Command(
        name = "bench",
        description = "Makes shipment tables and traffic from a seed, measures, checks every answer against a model,"
                + " and prints one JSON line last.",
        subcommands = {
            GenerateCommand.class,
            StoresCommand.class,
            CustomerCommand.class,
            ShareCommand.class,
            BuildCommand.class,
            SpotCommand.class,
            WriteCommand.class,
            RiseCommand.class,
            AnalystCommand.class,
            LookupCommand.class,
            SoakCommand.class,
            UpkeepCommand.class,
            GrowthCommand.class,
            FullSizeCommand.class,
            HotKeyCommand.class,
            TailCommand.class,
            JobCommand.class,
            OperationsCommand.class,
            MetadataCommand.class,
            FilesCommand.class,
            TablesCommand.class
        })
public final class BenchCommand {}

package io.tidemark.cli.table;

import picocli.CommandLine.Command;

@Command(
        name = "table",
        description = "Create, show, change and drop tables.",
        subcommands = {
            CreateTable.class,
            ListTables.class,
            ShowTable.class,
            AddColumn.class,
            AlterTable.class,
            TableInput.class,
            DropTable.class
        })
public final class TableCommand {}

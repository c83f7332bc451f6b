package io.tidemark.cli.index;

import picocli.CommandLine.Command;

@Command(
        name = "index",
        description = "Build, watch, check and drop indexes.",
        subcommands = {
            CreateIndex.class,
            ShowIndex.class,
            ListIndexes.class,
            LimitIndex.class,
            VerifyIndex.class,
            AbortIndex.class,
            DropIndex.class
        })
public final class IndexCommand {}

package io.tidemark.bench.operations;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Stream;

/** {@code bin/tidemark}, a new process each time, with rows as CSV. */
record CommandWay(Path launcher, URI server) implements Way {
    @Override
    public void importFiles(String table, Inputs inputs) throws Exception {
        run("import", table, inputs.folder());
    }

    @Override
    public void write(String table, Inputs inputs) throws Exception {
        run("write", table, inputs.rowsCsv().toString());
    }

    @Override
    public void delete(String table, Inputs inputs) throws Exception {
        run("delete", table, inputs.keysCsv().toString());
    }

    @Override
    public long lookup(String table, String index, String value) throws Exception {
        return run("lookup", table, index, value);
    }

    @Override
    public long scan(String table) throws Exception {
        return run("scan", table, "--format", "csv");
    }

    @Override
    public boolean verify(String table, String index) throws Exception {
        run("index", "verify", table, index);
        return true;
    }

    @Override
    public void compact(String table) throws Exception {
        run("compact", table);
    }

    /** Returns the lines printed after the first, and throws unless the command succeeds. */
    long run(String... arguments) throws Exception {
        ProcessBuilder command = new ProcessBuilder(Stream.concat(Stream.of(launcher.toString()), Stream.of(arguments))
                .toList());
        command.environment().put("TIDEMARK_SERVER", server.toString());
        Process process = command.start();
        long rows = Way.csvRows(process.getInputStream());
        String notes = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(command.command() + ": " + notes);
        }
        return rows;
    }
}

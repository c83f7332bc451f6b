package io.tidemark.cli.common;

import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Everything outside the process that a command uses, so that tests can stand in for it.
 *
 * @param out results alone; notes and progress go to {@code err}
 * @param interactive someone is watching, so lines may be redrawn
 */
public record Terminal(
        InputStream in,
        OutputStream out,
        PrintStream err,
        Map<String, String> environment,
        Path folder,
        boolean interactive) {
    /** The root command. */
    public interface Owner {
        Terminal terminal();
    }

    public static Terminal system() {
        Console console = System.console();
        return new Terminal(
                System.in,
                new FileOutputStream(FileDescriptor.out),
                System.err,
                System.getenv(),
                Path.of("").toAbsolutePath(),
                console != null && console.isTerminal());
    }

    public static Terminal of(CommandSpec command) {
        return ((Owner) command.root().userObject()).terminal();
    }

    public void println(String line) {
        println(out, line);
    }

    public static void println(OutputStream out, String line) {
        try {
            out.write((line + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Optional<String> variable(String name) {
        return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
    }
}

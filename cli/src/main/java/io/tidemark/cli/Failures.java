package io.tidemark.cli;

import io.tidemark.cli.common.ExitCode;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.Words;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into a message on standard error, and an exit status. */
record Failures(Terminal terminal, boolean json)
        implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
    Failures(Terminal terminal, String[] arguments) {
        this(terminal, List.of(arguments).contains("--json"));
    }

    @Override
    public int handleParseException(ParameterException failure, String[] arguments) {
        CommandLine command = failure.getCommandLine();
        int status = report(ErrorCode.INVALID, String.valueOf(failure.getMessage()));
        if (json) {
            return status;
        }
        if (!UnmatchedArgumentException.printSuggestions(failure, command.getErr())
                && !command.getSubcommands().isEmpty()) {
            command.usage(command.getErr());
        } else {
            terminal.err().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        }
        return status;
    }

    @Override
    public int handleExecutionException(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        if (failure instanceof TidemarkException known) {
            return report(known.code(), known.getMessage() + hintFor(known));
        }
        Exception cause = failure instanceof UncheckedIOException unchecked ? unchecked.getCause() : failure;
        if (!(cause instanceof IOException)) {
            throw failure;
        }
        // As when the output is piped into head.
        return "Broken pipe".equals(cause.getMessage())
                ? ExitCode.READER_LEFT
                : report(ErrorCode.INTERNAL, "Cannot read or write: " + cause.getMessage());
    }

    int report(ErrorCode code, String message) {
        terminal.err()
                .println(
                        json
                                ? Json.object()
                                        .put("error", code.wireName())
                                        .put("message", message)
                                        .toString()
                                : "tidemark: "
                                        + message.lines().map(Words::printable).collect(Collectors.joining("\n")));
        return ExitCode.of(code);
    }

    private String hintFor(TidemarkException failure) {
        String hint = switch (failure.code()) {
            case NOT_FOUND -> "'tidemark table list' and 'tidemark index list TABLE' show what there is.";
            case NOT_READY ->
                // A table that cannot follow its source has the same code.
                String.valueOf(failure.getMessage()).contains(" index '")
                        ? "'tidemark index status TABLE INDEX --wait' follows a build. Drop a failed index to build it again."
                        : "";
            case UNAUTHORIZED ->
                "Pass the token with --token-file or TIDEMARK_TOKEN, and a private certificate with --ca-cert.";
            case UNAVAILABLE ->
                failure.getCause() instanceof ConnectException
                        ? "Check that the cluster is running: 'tidemark cluster up' starts a local one."
                        : "";
            default -> "";
        };
        return hint.isEmpty() || json ? "" : "\n" + hint;
    }
}

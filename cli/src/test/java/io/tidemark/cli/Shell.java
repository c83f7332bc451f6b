package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.common.Terminal;
import io.tidemark.client.http.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Runs commands in this process, as a shell in {@code folder} would. */
record Shell(Path folder, Map<String, String> environment) {
    record Result(int status, String out, String err) {
        List<String> lines() {
            return out.lines().toList();
        }

        JsonNode json() {
            try {
                return Json.MAPPER.readTree(out);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Words are split at spaces, except in single quotes. */
    Result run(String line, String input) {
        return run(line, input, new ByteArrayOutputStream());
    }

    Result run(String line, String input, ByteArrayOutputStream err) {
        String[] words = Pattern.compile("'([^']*)'|\\S+")
                .matcher(line)
                .results()
                .map(word -> Objects.requireNonNullElse(word.group(1), word.group()))
                .toArray(String[]::new);
        ByteArrayOutputStream out = new ByteArrayOutputStream();

        Terminal terminal = new Terminal(
                new ByteArrayInputStream(input.getBytes(UTF_8)),
                out,
                new PrintStream(err, true, UTF_8),
                environment,
                folder,
                false);
        int status = Main.run(terminal, words);
        return new Result(status, out.toString(UTF_8), err.toString(UTF_8));
    }

    Result ok(String line) {
        return ok(line, "");
    }

    Result ok(String line, String input) {
        Result result = run(line, input);
        assertThat(result.status()).as("%s%n%s", line, result.err()).isZero();
        return result;
    }

    void fails(int status, String line, String... words) {
        Result result = run(line, "");
        assertThat(result.status()).as("%s%n%s", line, result.err()).isEqualTo(status);
        assertThat(result.err()).contains(words).doesNotContain("\tat ");
    }

    /** The rows that a scan or lookup prints as CSV, sorted. */
    List<String> rows(String line) {
        return ok(line + " --format csv").out().lines().skip(1).sorted().toList();
    }

    void save(String name, String text) throws IOException {
        Files.writeString(folder.resolve(name), text);
    }
}

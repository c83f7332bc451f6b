package io.tidemark.node.access;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries of a file, one a line, read again when they are a second old. A bad line stops a starting node. A running
 * one skips it, so that a slip on one line cannot keep another line's token from being revoked.
 */
final class TokenFile<T> implements Supplier<List<T>> {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
    private static final Duration FRESH_FOR = Duration.ofSeconds(1);

    private final Path file;
    private final Function<String, T> parser;
    private final LongSupplier nanoTime;
    private final ReentrantLock reading = new ReentrantLock();
    private volatile List<T> entries = List.of();
    private volatile long readNanos;
    private List<String> problems = List.of();

    /** @param parser throws {@link IllegalArgumentException} with a reason that does not quote the line */
    TokenFile(Path file, Function<String, T> parser, LongSupplier nanoTime) {
        this.file = file;
        this.parser = parser;
        this.nanoTime = nanoTime;
        read();
        if (!problems.isEmpty()) {
            throw ErrorCode.INVALID.error(problems.getFirst());
        }
    }

    @Override
    public List<T> get() {
        if (nanoTime.getAsLong() - readNanos >= FRESH_FOR.toNanos() && reading.tryLock()) {
            try {
                List<T> before = entries;
                List<String> known = problems;
                read();
                if (!entries.equals(before)) {
                    LOG.info("{} has changed, and now holds {} tokens", file, entries.size());
                }
                problems.stream()
                        .filter(problem -> !known.contains(problem))
                        .forEach(problem -> LOG.warn("{}", problem));
            } finally {
                reading.unlock();
            }
        }
        return entries;
    }

    private void read() {
        List<String> found = new ArrayList<>();
        try {
            entries = parse(new String(Files.readAllBytes(file), StandardCharsets.UTF_8), found);
        } catch (IOException e) {
            found.add("Cannot read the token file: " + e);
            // Deleting the file revokes its tokens. A passing fault of the disk should not.
            entries = e instanceof NoSuchFileException ? List.of() : entries;
        }
        problems = found;
        readNanos = nanoTime.getAsLong();
    }

    private List<T> parse(String text, List<String> found) {
        List<String> lines =
                text.replace("\uFEFF", "").lines().map(String::strip).toList();
        List<T> parsed = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            try {
                if (!lines.get(i).isEmpty() && !lines.get(i).matches("#(\\s.*)?")) {
                    parsed.add(parser.apply(lines.get(i)));
                }
            } catch (IllegalArgumentException e) {
                found.add("Invalid line " + (i + 1) + " of " + file + ": " + e.getMessage());
            }
        }
        return List.copyOf(parsed);
    }
}

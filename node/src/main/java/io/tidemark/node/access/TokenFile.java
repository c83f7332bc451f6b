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
import org.jspecify.annotations.Nullable;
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
    private volatile Reading<T> latest;

    /** @param entries null if the file is there but could not be read */
    private record Reading<T>(@Nullable List<T> entries, List<String> problems, long startNanos) {}

    /** @param parser throws {@link IllegalArgumentException} with a reason that does not quote the line */
    TokenFile(Path file, Function<String, T> parser, LongSupplier nanoTime) {
        this.file = file;
        this.parser = parser;
        this.nanoTime = nanoTime;
        this.latest = read();
        if (!latest.problems().isEmpty()) {
            throw ErrorCode.INVALID.error(latest.problems().getFirst());
        }
    }

    /** Throws {@code unavailable} while the file cannot be read, since any of its tokens may have been revoked. */
    @Override
    public List<T> get() {
        long askedNanos = nanoTime.getAsLong();
        Reading<T> known = latest;
        List<T> entries = (isFresh(known, askedNanos) ? known : refresh(askedNanos)).entries();
        if (entries == null) {
            throw ErrorCode.UNAVAILABLE.error("This node cannot read its tokens. Its log says why.");
        }
        return entries;
    }

    /** A file that is rewritten in place is empty for a moment, which must not lock everyone out for a second. */
    private static boolean isFresh(Reading<?> known, long askedNanos) {
        return known.entries() != null
                && !known.entries().isEmpty()
                && askedNanos - known.startNanos() < FRESH_FOR.toNanos();
    }

    private Reading<T> refresh(long askedNanos) {
        reading.lock();
        try {
            Reading<T> before = latest;
            if (isFresh(before, askedNanos)) {
                return before;
            }
            Reading<T> now = read();
            if (now.entries() != null && !now.entries().equals(before.entries())) {
                LOG.info(
                        "{} has changed, and now holds {} tokens",
                        file,
                        now.entries().size());
            }
            now.problems().stream()
                    .filter(problem -> !before.problems().contains(problem))
                    .forEach(problem -> LOG.warn("{}", problem));
            latest = now;
            return now;
        } finally {
            reading.unlock();
        }
    }

    private Reading<T> read() {
        long startNanos = nanoTime.getAsLong();
        try {
            List<String> problems = new ArrayList<>();
            List<T> entries = parse(new String(Files.readAllBytes(file), StandardCharsets.UTF_8), problems);
            return new Reading<>(entries, problems, startNanos);
        } catch (IOException e) {
            // Deleting the file revokes its tokens.
            return new Reading<>(
                    e instanceof NoSuchFileException ? List.of() : null,
                    List.of("Cannot read the token file: " + e),
                    startNanos);
        }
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

package io.tidemark.core;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The CPUs of its machine that a process may run on.
 *
 * @param mask in hex, with a bit for each
 */
public record Cpus(String mask) {
    private static final String LINE = "Cpus_allowed:";
    private static final Pattern MASK = Pattern.compile("0*+[0-9a-f]{1,4096}");

    /** Only Linux tells. */
    public static Optional<Cpus> ofThisProcess() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.startsWith(LINE))
                    .findFirst()
                    .flatMap(line -> parse(line.substring(LINE.length()).strip().replace(",", "")));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Empty unless it names a CPU. */
    public static Optional<Cpus> parse(String mask) {
        return MASK.matcher(mask).matches() ? Optional.of(new Cpus(mask.replaceFirst("^0+", ""))) : Optional.empty();
    }

    public int count() {
        return mask.chars()
                .map(digit -> Integer.bitCount(Character.digit(digit, 16)))
                .sum();
    }
}

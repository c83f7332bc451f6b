package io.tidemark.core;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Throw-away: one line for each event, in the file that TM_TRACE names. */
public final class Trace {
    private static final FileOutputStream OUT;

    static {
        try {
            OUT = new FileOutputStream(System.getenv().getOrDefault("TM_TRACE", "/dev/null"), true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Trace() {}

    public static boolean on(String flag) {
        return FLAGS.contains(flag);
    }

    private static final String FLAGS = flags();

    private static String flags() {
        try {
            return java.nio.file.Files.readString(java.nio.file.Path.of(System.getenv("TM_TRACE") + ".flags"));
        } catch (IOException e) {
            return "";
        }
    }

    /** For the nodes that start next. */
    public static void choose(int run) {
        try {
            java.nio.file.Files.writeString(
                    java.nio.file.Path.of(System.getenv("TM_TRACE") + ".flags"),
                    System.getenv("TM_FLAGS").split("/", -1)[run]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void say(Object... words) {
        StringBuilder line = new StringBuilder().append(System.currentTimeMillis());
        for (Object word : words) {
            line.append(' ').append(word);
        }
        try {
            OUT.write(line.append('\n').toString().getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

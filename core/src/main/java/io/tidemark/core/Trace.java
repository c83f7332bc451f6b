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
        return System.getenv().getOrDefault("TM_FLAGS", "").contains(flag);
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

package io.tidemark.bench.rig;

import java.io.PrintWriter;
import java.util.Locale;

/** Tells a person what is going on: timed lines, and a progress bar. */
public final class Console {
    private static final int BAR_WIDTH = 30;

    private final PrintWriter out;
    private final boolean terminal =
            System.console() != null && System.console().isTerminal();
    private final long startNanos = System.nanoTime();
    private String shownStep = "";

    public Console(PrintWriter out) {
        this.out = out;
    }

    @com.google.errorprone.annotations.FormatMethod
    public synchronized void say(String format, Object... arguments) {
        print(String.format(Locale.ROOT, format, arguments) + "\n");
    }

    /** Redraws in place on a terminal, and elsewhere prints a line for each tenth and each phase. */
    public synchronized void progress(double share, String phase) {
        int percent = (int) Math.min(100, share * 100);
        String step = phase + (terminal ? percent : percent / 10);
        if (!step.equals(shownStep)) {
            shownStep = step;
            int filled = percent * BAR_WIDTH / 100;
            print("[" + "#".repeat(filled) + ".".repeat(BAR_WIDTH - filled) + "] " + percent + "% " + phase
                    + (terminal ? "" : "\n"));
        }
    }

    private void print(String text) {
        out.printf(
                Locale.ROOT, "%s%6.1f s  %s", terminal ? "\r\033[K" : "", (System.nanoTime() - startNanos) / 1e9, text);
        out.flush();
    }
}

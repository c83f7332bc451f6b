package io.tidemark.cli.index;

import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Index;
import io.tidemark.client.IndexStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Objects;

/** A build's phase, pace and time left. On a terminal it is one line, redrawn; in a log, a line now and then. */
public final class ProgressBar {
    private static final int WIDTH = 20;
    private static final long LOG_GAP_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long RATE_WINDOW_NANOS = Duration.ofSeconds(30).toNanos();
    private static final String CLEAR_LINE = "\r\u001b[K";

    private record Sample(long nanos, long rows) {}

    private final Terminal terminal;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private String loggedPhase = "";
    private boolean delayed;
    private long loggedNanos;

    public ProgressBar(Terminal terminal) {
        this.terminal = terminal;
    }

    static IndexStatus watch(Index index, Terminal terminal) {
        ProgressBar bar = new ProgressBar(terminal);
        try {
            return index.awaitReady(status -> bar.show(status, System.nanoTime()));
        } finally {
            bar.clear();
        }
    }

    public void clear() {
        terminal.err().print(terminal.interactive() ? CLEAR_LINE : "");
    }

    void show(IndexStatus status, long nanos) {
        if (status.state() != IndexStatus.State.BUILDING) {
            return;
        }
        String phase = Objects.requireNonNullElse(status.phase(), "building");
        if (status.reason() instanceof String reason && !delayed) {
            clear();
            terminal.err().println(reason);
        }
        delayed = status.reason() != null;
        show(percent(status), phase, pace(status, nanos), nanos);
    }

    public void show(int percent, String phase, String detail, long nanos) {
        String line = bar(percent) + " " + phase + detail;
        if (terminal.interactive()) {
            terminal.err().print(CLEAR_LINE + line);
        } else if (!phase.equals(loggedPhase) || nanos - loggedNanos >= LOG_GAP_NANOS) {
            terminal.err().println(line);
            loggedPhase = phase;
            loggedNanos = nanos;
        }
    }

    static int percent(IndexStatus status) {
        return status.rowsTotal() == 0 ? 0 : (int) Math.min(100, 100 * status.rowsDone() / status.rowsTotal());
    }

    private static String bar(int percent) {
        int filled = percent * WIDTH / 100;
        return String.format(Locale.ROOT, "[%s%s] %3d%%", "#".repeat(filled), ".".repeat(WIDTH - filled), percent);
    }

    /** Progress comes a task at a time, so the pace is taken between its steps. */
    private String pace(IndexStatus status, long nanos) {
        if (samples.isEmpty() || samples.getLast().rows() != status.rowsDone()) {
            samples.add(new Sample(nanos, status.rowsDone()));
        }
        while (samples.size() > 2 && nanos - samples.getFirst().nanos() > RATE_WINDOW_NANOS) {
            samples.removeFirst();
        }
        long rows = samples.getLast().rows() - samples.getFirst().rows();
        long left = status.rowsTotal() - status.rowsDone();
        if (rows <= 0 || left <= 0) {
            return "";
        }
        double seen =
                rows * 1e9 / (samples.getLast().nanos() - samples.getFirst().nanos());
        // The samples may be from before the limit.
        double rate = status.maxRowsPerSecond() == null ? seen : Math.min(seen, status.maxRowsPerSecond());
        return ", " + Words.number(Math.round(rate)) + " rows/s, "
                + Durations.text(Duration.ofSeconds((long) Math.ceil(left / rate))) + " left";
    }
}

package io.tidemark.engine.cluster.dispatch;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One lane's tasks. The table with the fewest running is served next, so no backlog holds up another table. Guarded by the board. */
final class LaneQueue {
    private static final class OfTable {
        /** These too are served in order, or a steady stream of them would starve the oldest. */
        final Deque<Ticket> ahead = new ArrayDeque<>();

        final Deque<Ticket> others = new ArrayDeque<>();
        int running;
    }

    /** The one that was served longest ago comes first. */
    private final Map<String, OfTable> tables = new LinkedHashMap<>();

    private int waiting;
    private int running;

    void add(Ticket ticket, boolean ahead) {
        OfTable table = of(ticket.table);
        (ahead ? table.ahead : table.others).add(ticket);
        ticket.queued = true;
        waiting++;
    }

    /** Drops the finished and withdrawn tasks that it passes. */
    @Nullable
    Ticket take(Predicate<String> tableMayRun, Predicate<Ticket> suits) {
        tables.values().removeIf(table -> table.running == 0 && table.ahead.isEmpty() && table.others.isEmpty());
        List<String> inTurn = tables.keySet().stream()
                .filter(tableMayRun)
                .sorted(Comparator.comparingInt(this::running))
                .toList();
        for (String table : inTurn) {
            for (Deque<Ticket> queue : List.of(of(table).ahead, of(table).others)) {
                if (takeFrom(queue, suits) instanceof Ticket ticket) {
                    tables.put(table, tables.remove(table));
                    return ticket;
                }
            }
        }
        return null;
    }

    private @Nullable Ticket takeFrom(Deque<Ticket> queue, Predicate<Ticket> suits) {
        for (Iterator<Ticket> tickets = queue.iterator(); tickets.hasNext(); ) {
            Ticket ticket = tickets.next();
            boolean needed = !ticket.result.isDone();
            if (needed && !suits.test(ticket)) {
                continue;
            }
            tickets.remove();
            waiting--;
            if (needed) {
                ticket.queued = false;
                return ticket;
            }
        }
        return null;
    }

    /** Counts a copy of a task that has begun, or with -1 one that has ended. */
    void count(Ticket ticket, int change) {
        ticket.running += change;
        of(ticket.table).running += change;
        running += change;
    }

    int waiting() {
        return waiting;
    }

    int running() {
        return running;
    }

    int running(String table) {
        return tables.get(table) instanceof OfTable known ? known.running : 0;
    }

    private OfTable of(String table) {
        return tables.computeIfAbsent(table, _ -> new OfTable());
    }
}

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
        final Deque<Ticket> waiting = new ArrayDeque<>();
        int running;
    }

    /** The one that was served longest ago comes first. */
    private final Map<String, OfTable> tables = new LinkedHashMap<>();

    private int waiting;
    private int running;

    void add(Ticket ticket, boolean ahead) {
        Deque<Ticket> queue = of(ticket.table).waiting;
        if (ahead) {
            queue.addFirst(ticket);
        } else {
            queue.addLast(ticket);
        }
        ticket.queued = true;
        waiting++;
    }

    /** Drops the finished and withdrawn tasks that it passes. */
    @Nullable
    Ticket take(Predicate<String> tableMayRun, Predicate<Ticket> suits) {
        tables.values().removeIf(table -> table.running == 0 && table.waiting.isEmpty());
        List<String> inTurn = tables.keySet().stream()
                .filter(tableMayRun)
                .sorted(Comparator.comparingInt(this::running))
                .toList();
        for (String table : inTurn) {
            for (Iterator<Ticket> queue = of(table).waiting.iterator(); queue.hasNext(); ) {
                Ticket ticket = queue.next();
                boolean needed = !ticket.result.isDone();
                if (needed && !suits.test(ticket)) {
                    continue;
                }
                queue.remove();
                waiting--;
                if (needed) {
                    ticket.queued = false;
                    tables.put(table, tables.remove(table));
                    return ticket;
                }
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

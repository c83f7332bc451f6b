package io.tidemark.engine.dispatch;

import io.tidemark.engine.task.Lane;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One lane's tasks. The table with the fewest running is served next, so no backlog holds up another table. Within a table a
 * lower rank gives way only a few times in a row, so no kind of task starves another. Guarded by the board.
 */
final class LaneQueue {
    /** A long task that comes between brief ones holds its slot, so that happens seldom. */
    private static final int TIMES_TO_GIVE_WAY_FOR_A_SLOT = 8;

    private enum Rank {
        AHEAD,
        PLAIN,
        WEIGHTED
    }

    private final class OfTable {
        /** These too are served in order, or a steady stream of them would starve the oldest. */
        final Deque<Ticket> ahead = new ArrayDeque<>();

        final Deque<Ticket> plain = new ArrayDeque<>();
        final Map<TaskGroup, Deque<Ticket>> weighted = new LinkedHashMap<>();
        final Map<Rank, Integer> gaveWay = new EnumMap<>(Rank.class);
        int running;

        Deque<Ticket> queueOf(TaskGroup group) {
            return group.weight == 0 ? plain : weighted.computeIfAbsent(group, _ -> new ArrayDeque<>());
        }

        boolean isIdle() {
            weighted.values().removeIf(Deque::isEmpty);
            return running == 0 && ahead.isEmpty() && plain.isEmpty() && weighted.isEmpty();
        }

        @Nullable
        Ticket take(Predicate<Ticket> suits) {
            for (Rank rank : ranksInTurn()) {
                for (Deque<Ticket> queue : queuesOf(rank)) {
                    if (takeFrom(queue, suits) instanceof Ticket ticket) {
                        noteServed(rank);
                        return ticket;
                    }
                }
            }
            return null;
        }

        private List<Rank> ranksInTurn() {
            return Stream.of(Rank.values())
                    .sorted(Comparator.comparingInt(rank -> -gaveWay.getOrDefault(rank, 0) / timesToGiveWay))
                    .toList();
        }

        private void noteServed(Rank served) {
            for (Rank rank : Rank.values()) {
                if (rank == served || queuesOf(rank).stream().allMatch(Deque::isEmpty)) {
                    gaveWay.remove(rank);
                } else {
                    gaveWay.merge(rank, 1, Integer::sum);
                }
            }
        }

        private List<Deque<Ticket>> queuesOf(Rank rank) {
            return switch (rank) {
                case AHEAD -> List.of(ahead);
                case PLAIN -> List.of(plain);
                case WEIGHTED ->
                    weighted.keySet().stream()
                            .sorted(Comparator.comparingDouble(group -> (double) group.running / group.weight))
                            .map(this::queueOf)
                            .toList();
            };
        }
    }

    /** The one that was served longest ago comes first. */
    private final Map<String, OfTable> tables = new LinkedHashMap<>();

    private final int timesToGiveWay;
    private int waiting;
    private int running;

    LaneQueue(Lane lane) {
        this.timesToGiveWay = lane.takesSlot() ? TIMES_TO_GIVE_WAY_FOR_A_SLOT : 1;
    }

    void add(Ticket ticket, boolean ahead) {
        OfTable table = of(ticket.table);
        (ahead ? table.ahead : table.queueOf(ticket.group)).add(ticket);
        ticket.queued = true;
        waiting++;
    }

    /** Drops the finished and withdrawn tasks that it passes. */
    @Nullable
    Ticket take(Predicate<String> tableMayRun, Predicate<Ticket> suits) {
        tables.values().removeIf(OfTable::isIdle);
        List<String> inTurn = tables.keySet().stream()
                .filter(tableMayRun)
                .sorted(Comparator.comparingInt(this::running))
                .toList();
        for (String table : inTurn) {
            if (of(table).take(suits) instanceof Ticket ticket) {
                tables.put(table, tables.remove(table));
                return ticket;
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
            ticket.group.submitted -= ticket.result.isCancelled() ? 1 : 0;
        }
        return null;
    }

    /** Counts a copy of a task that has begun, or with -1 one that has ended. */
    void count(Ticket ticket, int change) {
        ticket.running += change;
        ticket.group.running += change;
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

package io.tidemark.engine.settling;

import io.tidemark.engine.dispatch.WorkerNames;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A worker for each range of a record-key index. It goes by the names of nodes, so one that restarts gets the ranges that are on
 * its disk.
 *
 * @param workers a power of two
 * @param lent the ranges whose keeper is restarting, and that their worker should therefore not copy
 */
record RangeAssignment(List<String> workers, Set<Integer> lent) {
    /** A table of this many rows has one range, and one of n times as many has the root of n: 32 for 30 billion. */
    private static final int TASKS_OF_ROWS_IN_A_RANGE = 8;

    /** A large cluster has more, down to this size: 1.7 GB. Each range costs a task and a put in every round. */
    private static final int TASKS_OF_ROWS_IN_A_SMALL_RANGE = 64;

    private static final int WORKERS_PER_SMALL_RANGE = 4;

    /** More than this share are not restarting in turn. */
    private static final int WORKERS_PER_RESTARTING_ONE = 4;

    private record Choice(int range, String worker, long score) {}

    /**
     * @param tasksOfRows the table's size
     * @param least what ingest needs
     * @param before other ranges need other copies, so a cluster that has shrunk a little keeps this number
     */
    static int count(double tasksOfRows, long least, int workers, int before) {
        double forRows = Math.max(
                Math.sqrt(tasksOfRows / TASKS_OF_ROWS_IN_A_RANGE),
                Math.min(tasksOfRows / TASKS_OF_ROWS_IN_A_SMALL_RANGE, (double) workers / WORKERS_PER_SMALL_RANGE));
        int ranges = Integer.highestOneBit((int) Math.max(1, Math.min(workers, Math.max(least, forRows)) * 4 / 3));
        return 2 * ranges == before ? before : ranges;
    }

    /** @param restarting nodes that keep their ranges, though they are away */
    static RangeAssignment of(String table, int ranges, List<String> present, List<String> restarting) {
        boolean inTurn = restarting.size() <= Math.ceilDiv(present.size(), WORKERS_PER_RESTARTING_ONE);
        List<Choice> choices = IntStream.range(0, ranges)
                .boxed()
                .flatMap(range -> Stream.concat(present.stream(), inTurn ? restarting.stream() : Stream.empty())
                        .map(worker -> new Choice(range, worker, score(table, HashRange.share(range, ranges), worker))))
                .sorted(Comparator.comparingLong(Choice::score).thenComparing(Choice::worker))
                .toList();
        String[] keepers = new String[ranges];
        deal(choices, keepers);
        Set<String> here = Set.copyOf(present);
        Set<Integer> lent = IntStream.range(0, ranges)
                .filter(range -> !here.contains(keepers[range]))
                .boxed()
                .collect(Collectors.toSet());
        lent.forEach(range -> keepers[range] = null);
        deal(choices.stream().filter(choice -> here.contains(choice.worker())).toList(), keepers);
        return new RangeAssignment(List.of(keepers), lent);
    }

    /** By the range's start, so that a keeper tends to keep a half of a range that is divided. */
    private static long score(String table, HashRange range, String worker) {
        return KeyHash.of(
                (table + " " + range.from() + " " + WorkerNames.nodeOf(worker)).getBytes(StandardCharsets.UTF_8));
    }

    /** Fills the empty places, and gives no worker a second until all have one. */
    private static void deal(List<Choice> choices, String[] keepers) {
        while (Arrays.asList(keepers).contains(null)) {
            Set<String> busy = new HashSet<>();
            for (Choice choice : choices) {
                if (keepers[choice.range()] == null && busy.add(choice.worker())) {
                    keepers[choice.range()] = choice.worker();
                }
            }
        }
    }
}

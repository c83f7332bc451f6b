package io.tidemark.engine.follow;

import io.tidemark.engine.source.Difference;
import io.tidemark.engine.verify.Verification;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How an instant differs from its snapshot. */
public final class Findings {
    private static final int MOST_PROBLEMS = 20;
    private static final int MOST_HELD_BACK = 20_000;

    /** One of the source's entries, or of the table's files. */
    record Side(long rows, DeadRows dead) {
        long liveRows() {
            return rows - dead.count();
        }
    }

    /** @param id that of the table's file, which may have been removed since the instant, or replaced in the source */
    record Match(
            String location,
            @Nullable Side source,
            @Nullable Side table,
            long id,
            boolean removed,
            boolean replaced) {
        Match withDeadInSource(DeadRows more) {
            return source == null
                    ? this
                    : new Match(location, new Side(source.rows, source.dead.plus(more)), table, id, removed, replaced);
        }
    }

    private final List<String> problems = new ArrayList<>();
    private final Set<Long> replaced = new TreeSet<>();

    /** By location. A removed file has no provenance, so two entries of one path may each have got the other's. */
    private final Map<String, List<Match>> heldBack = new LinkedHashMap<>();

    private final Set<Long> uncompared = new TreeSet<>();

    private boolean same = true;
    private long missing;
    private long extra;
    private @Nullable Long liveRows;

    /** For an instant that could not be compared. */
    public static Findings unproven() {
        Findings none = new Findings();
        none.problems.add("The source has expired this snapshot, so the index was compared only with the table");
        return none;
    }

    public boolean same() {
        return same;
    }

    /** The table's. Null if it has seen none of its files. */
    public @Nullable Long liveRows() {
        return liveRows;
    }

    /** The ids of the files that were left out, since they cannot be read. */
    public Set<Long> uncompared() {
        return uncompared;
    }

    /** The first few, for people. */
    List<String> problems() {
        return problems;
    }

    /** The ids of the files whose footers are not those that the table knows. */
    Set<Long> replaced() {
        return replaced;
    }

    public Verification addTo(Verification ofIndex) {
        return new Verification(
                ofIndex.exact() && same(),
                ofIndex.instant(),
                ofIndex.rows(),
                ofIndex.missing() + missing,
                ofIndex.extra() + extra,
                ofIndex.duplicateKeys(),
                Stream.concat(problems.stream(), ofIndex.problems().stream()).toList());
    }

    void add(Match match) {
        if (match.table != null) {
            liveRows = Objects.requireNonNullElse(liveRows, 0L) + match.table.liveRows();
        }
        if (!match.replaced && Objects.equals(match.source, match.table)) {
            return;
        }
        if (heldBack.size() < MOST_HELD_BACK) {
            heldBack.computeIfAbsent(match.location, _ -> new ArrayList<>()).add(match);
        } else {
            report(match);
        }
    }

    void conclude() {
        heldBack.values().stream()
                .filter(some -> !areCrossed(some))
                .flatMap(List::stream)
                .forEach(this::report);
        heldBack.clear();
    }

    private static boolean areCrossed(List<Match> some) {
        return some.stream().anyMatch(Match::removed)
                && some.stream().noneMatch(match -> match.replaced || match.source == null || match.table == null)
                && Difference.minus(some, Match::source, some, Match::table).isEmpty();
    }

    private void report(Match match) {
        Side source = match.source;
        Side table = match.table;
        long surplus = (table == null ? 0 : table.liveRows()) - (source == null ? 0 : source.liveRows());
        if (source == null) {
            report(surplus, "The source lacks the table's entry of " + match.location);
        } else if (table == null) {
            report(surplus, "The table lacks the source's entry of " + match.location);
        } else if (match.replaced) {
            replaced.add(match.id);
            report(surplus, "The source has another file at " + match.location + " than the table");
        } else {
            report(
                    surplus,
                    "The source deletes other rows of " + match.location + " than the table does: "
                            + source.dead.count() + " against " + table.dead.count());
        }
    }

    private void report(long surplusRows, String problem) {
        same = false;
        missing += Math.max(0, -surplusRows);
        extra += Math.max(0, surplusRows);
        if (problems.size() < MOST_PROBLEMS) {
            problems.add(problem);
        }
    }
}

package io.tidemark.engine.query;

import io.tidemark.core.HeapAccount;
import io.tidemark.engine.lookup.AddressSearch;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.PinnedRead;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Filter.Comparison;
import io.tidemark.engine.plan.IndexProbe;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.TextParts;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Index;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the indexes that narrow a filter at the least cost. Costs are counted in entries that are read for their address. */
final class IndexChoice {
    /** More alternatives each get the index that looks best, with no estimate. */
    private static final int FEW_ALTERNATIVES = 16;

    private static final int FEW_KEYS = 16;
    private static final int MOST_TRIGRAMS = 16;
    private static final double LEAST_SHARE_OF_A_TRIGRAM = 0.2;

    private static final int MOST_FEW_ROWS = 64;
    private static final int COST_OF_A_WHOLE_ENTRY = 16;
    private static final int LEAST_COST_OF_A_FETCH = 48;
    private static final int MOST_COST_OF_A_FETCH = 4096;

    private final PinnedRead read;
    private final Query.Memory memory;
    private final Schema schema;
    private final long roomForKeys;
    private long keyBytes;

    /** The part of those bytes that each option takes which has yet to be chosen or dropped. */
    private final Map<AddressSearch, Long> bytesOfOptions = new IdentityHashMap<>();

    IndexChoice(PinnedRead read, Query.Memory memory) {
        this.read = read;
        this.memory = memory;
        this.schema = read.state().schema();
        this.roomForKeys = read.reader().context().scheduler().heap().sizeOf(HeapAccount.SEARCHES) / 2;
    }

    long rowsOfTable() {
        return Math.max(1, read.state().files().live().rows());
    }

    /** Up to here, a step that spares some fetches costs more in round trips than it saves. Tests have it lower. */
    long fewRows() {
        return Math.min(MOST_FEW_ROWS, read.reader().context().settings().spreadPages());
    }

    Stream<Index> readyIndexes() {
        return read.state().indexes().values().stream().filter(Index::ready);
    }

    /** Empty if no index narrows the filter. The columns are to be read of each row. */
    Optional<Narrowing> choose(Filter filter, List<Column> columns) {
        return chosen(options(filter, List.of(), true), filter, columns);
    }

    /** The keys of the others leave room for further parts of the filter. */
    private Optional<Narrowing> chosen(List<Narrowing> options, Filter filter, List<Column> columns) {
        Optional<Narrowing> best = cheapest(options, filter, columns);
        best.ifPresent(one -> one.search().probes().forEach(bytesOfOptions::remove));
        for (Narrowing option : options) {
            keyBytes -= Objects.requireNonNullElse(bytesOfOptions.remove(option.search()), 0L);
        }
        return best;
    }

    Optional<IndexProbe> probeOf(Index index, List<Comparison> comparisons) {
        step();
        return IndexProbe.of(index.spec(), comparisons, roomForKeys - keyBytes);
    }

    /** A filter may have thousands of parts, each of which is tried on every index. */
    private void step() {
        read.reader().context().scheduler().betweenSteps();
    }

    Narrowing narrowing(Index index, IndexProbe probe) {
        if (!probe.isEquality() || probe.keys() > FEW_KEYS) {
            memory.forSearch(keyBytes + probe.heapBytes());
        }
        keyBytes += probe.heapBytes();
        Probe search = new Probe(index, probe.condition());
        return new Narrowing(
                search,
                Set.copyOf(probe.answered()),
                Set.copyOf(probe.proven()),
                seeksRecordKeys(index, probe) ? probe::keys : once(() -> read.estimate(search)));
    }

    private Narrowing option(Index index, IndexProbe probe) {
        Narrowing option = narrowing(index, probe);
        bytesOfOptions.put(option.search(), probe.heapBytes());
        return option;
    }

    /** For a search that is repeated, and whose earlier keys are gone. */
    IndexChoice again() {
        return new IndexChoice(read, memory);
    }

    private boolean seeksRecordKeys(Index index, IndexProbe probe) {
        return probe.isEquality() && index.spec().encodesKeyOf(schema);
    }

    /**
     * Those that look best come first.
     *
     * @param around hold for all rows of the query, so an index may begin with them
     */
    private List<Narrowing> options(Filter filter, List<Comparison> around, boolean carefully) {
        List<Filter> parts = filter.conjuncts();
        List<Comparison> own = Filter.comparisonsAmong(parts);
        List<Comparison> known = Stream.concat(own.stream(), around.stream()).toList();
        Comparator<Map.Entry<Index, IndexProbe>> promising =
                Comparator.<Map.Entry<Index, IndexProbe>, Boolean>comparing(
                                one -> !seeksRecordKeys(one.getKey(), one.getValue()))
                        .thenComparing(one -> -one.getValue().answered().size())
                        .thenComparing(one -> -one.getValue().proven().size())
                        .thenComparing(one -> !one.getValue().isEquality())
                        .thenComparing(one -> one.getKey().spec().entryColumns().size());
        List<Narrowing> options = readyIndexes()
                .flatMap(index -> probeOf(index, known).map(probe -> Map.entry(index, probe)).stream())
                .filter(one -> !Collections.disjoint(one.getValue().answered(), own))
                .sorted(promising)
                .limit(carefully ? Long.MAX_VALUE : 1)
                .map(one -> option(one.getKey(), one.getValue()))
                .collect(Collectors.toCollection(ArrayList::new));
        for (Comparison text : own) {
            if (text.condition() instanceof Condition.Contains) {
                readyIndexes()
                        .forEach(index ->
                                byTrigrams(index, text, known, carefully).ifPresent(options::add));
            }
        }
        for (Filter part : parts) {
            if (part instanceof Filter.AnyOf any && (carefully || options.isEmpty())) {
                united(any, known, carefully && any.alternatives().size() <= FEW_ALTERNATIVES)
                        .ifPresent(options::add);
            }
        }
        return options;
    }

    /** Its rows have the rarest of the text's trigrams, and must still be tested. */
    private Optional<Narrowing> byTrigrams(Index index, Comparison text, List<Comparison> known, boolean carefully) {
        step();
        IndexProbe lead = IndexProbe.longest(index.spec(), known, (roomForKeys - keyBytes) / MOST_TRIGRAMS);
        List<Object> all = lead.trigramsOf(text);
        if (all.isEmpty()) {
            return Optional.empty();
        }
        int count = Math.min(all.size(), carefully ? MOST_TRIGRAMS : TextParts.TRIGRAM);
        keyBytes += count * lead.heapBytes();
        memory.forSearch(keyBytes);
        Set<Filter> answered = union(Set.copyOf(lead.answered()), Set.of(text));
        List<Narrowing> trigrams = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Probe probe = new Probe(index, lead.followedBy(all.get((int)
                    ((long) i * (all.size() - 1) / Math.max(1, count - 1)))));
            trigrams.add(new Narrowing(probe, answered, Set.copyOf(lead.proven()), once(() -> read.estimate(probe))));
        }
        if (count > 1 && !carefully) {
            Narrowing first = trigrams.getFirst();
            return Optional.of(new Narrowing(
                    new AddressSearch.Intersection(
                            trigrams.stream().map(Narrowing::search).toList()),
                    answered,
                    first.provenInCompany(),
                    first.rows()));
        }
        sortByRows(trigrams);
        Narrowing best = trigrams.getFirst();
        for (Narrowing further : trigrams.subList(1, count)) {
            // A text's trigrams are far from independent.
            Narrowing both =
                    intersected(best, further, Math.max(LEAST_SHARE_OF_A_TRIGRAM, Math.sqrt(shareOf(further))));
            if (best.rows().getAsLong() > fewRows() / 4
                    && further.rows().getAsLong()
                            < costOfFetches(best, text, List.of()) - costOfFetches(both, text, List.of())) {
                best = both;
            }
        }
        return Optional.of(best);
    }

    private void sortByRows(List<Narrowing> options) {
        if (options.size() > 1) {
            read.reader()
                    .context()
                    .scheduler()
                    .map(
                            options,
                            Math.min(options.size(), MOST_TRIGRAMS),
                            option -> option.rows().getAsLong());
            options.sort(Comparator.comparingLong(option -> option.rows().getAsLong()));
        }
    }

    /** Of the table's rows. */
    private double shareOf(Narrowing narrowing) {
        return Math.min(1, (double) narrowing.rows().getAsLong() / rowsOfTable());
    }

    private Optional<Narrowing> united(Filter.AnyOf any, List<Comparison> around, boolean carefully) {
        List<Narrowing> parts = new ArrayList<>();
        boolean provenAlone = true;
        boolean provenInCompany = true;
        for (Filter alternative : any.alternatives()) {
            if (!(chosen(options(alternative, around, carefully), alternative, List.of())
                            .orElse(null)
                    instanceof Narrowing part)) {
                return Optional.empty();
            }
            parts.add(part);
            provenAlone &= part.proven().containsAll(alternative.conjuncts());
            provenInCompany &= part.provenInCompany().containsAll(alternative.conjuncts());
        }
        List<AddressSearch> searches = joinedByIndex(parts);
        if (searches.size() > 1 || parts.size() > FEW_ALTERNATIVES) {
            memory.forSearch(keyBytes);
        }
        return Optional.of(new Narrowing(
                searches.size() == 1 ? searches.getFirst() : new AddressSearch.Union(searches),
                Set.of(any),
                (searches.size() == 1 ? provenAlone : provenInCompany) ? Set.of(any) : Set.of(),
                once(() -> carefully
                        ? parts.stream()
                                .mapToLong(part -> part.rows().getAsLong())
                                .sum()
                        : searches.stream()
                                .flatMap(AddressSearch::probes)
                                .mapToLong(read::estimate)
                                .sum())));
    }

    /** Alternatives that one index answers share a search. */
    private List<AddressSearch> joinedByIndex(List<Narrowing> parts) {
        Map<Long, List<KeyRange>> ranges = new TreeMap<>();
        List<AddressSearch> searches = new ArrayList<>();
        for (Narrowing part : parts) {
            if (part.search() instanceof Probe probe) {
                ranges.computeIfAbsent(probe.index().id(), _ -> new ArrayList<>())
                        .addAll(probe.ranges().ranges());
            } else {
                searches.add(part.search());
            }
        }
        ranges.forEach((id, keys) -> searches.add(new Probe(read.state().index(id), new Condition.Encoded(keys))));
        return searches;
    }

    private Optional<Narrowing> cheapest(List<Narrowing> all, Filter filter, List<Column> columns) {
        Predicate<Narrowing> covers = option -> !columns.isEmpty() && option.covers(filter, columns, schema);
        List<Narrowing> options = new ArrayList<>();
        for (Narrowing option :
                all.stream().sorted(Comparator.comparing(covers.negate()::test)).toList()) {
            if (options.stream().noneMatch(earlier -> makesNeedless(earlier, option))) {
                options.add(option);
            }
        }
        if (options.size() <= 1) {
            return options.stream().findFirst();
        }
        if (all.getFirst().search() instanceof Probe probe
                && probe.index().spec().encodesKeyOf(schema)
                && probe.condition() instanceof Condition.In keys
                && keys.values().size() <= FEW_KEYS) {
            return options.stream()
                    .filter(option -> makesNeedless(option, all.getFirst()))
                    .findFirst();
        }
        sortByRows(options);
        options.forEach(option -> read.explain(() -> "The index " + Narrowing.describe(option.search()) + " has about "
                + option.rows().getAsLong() + " entries for the filter"));
        Narrowing best = options.getFirst();
        double cost = best.rows().getAsLong() + costOfFetches(best, filter, columns);
        for (Narrowing further : options.subList(1, options.size())) {
            if (best.rows().getAsLong() > fewRows() / 4 && !best.answered().containsAll(further.answered())) {
                Narrowing both = intersected(best, further, shareOf(further));
                double withIt = cost
                        - costOfFetches(best, filter, columns)
                        + further.rows().getAsLong()
                        + costOfFetches(both, filter, columns);
                if (withIt < cost) {
                    best = both;
                    cost = withIt;
                }
            }
        }
        for (Narrowing option : options) {
            if (option.covers(filter, columns, schema)
                    && (double) COST_OF_A_WHOLE_ENTRY * option.rows().getAsLong() <= cost) {
                return Optional.of(option);
            }
        }
        if (best.search() instanceof AddressSearch.Intersection) {
            memory.forSearch(keyBytes);
        }
        return Optional.of(best);
    }

    private static boolean makesNeedless(Narrowing one, Narrowing other) {
        return one.answered().containsAll(other.answered()) && one.proven().containsAll(other.proven());
    }

    /** A fetch decodes a page for its row, unless the rows are so dense that they share pages. */
    private double costOfFetches(Narrowing narrowing, Filter filter, List<Column> columns) {
        long rows = narrowing.rows().getAsLong();
        return columns.isEmpty() && narrowing.rest(filter).conjuncts().isEmpty()
                ? 0
                : (double) rows
                        * Math.clamp(
                                4 * rowsOfTable() / Math.max(1, rows), LEAST_COST_OF_A_FETCH, MOST_COST_OF_A_FETCH);
    }

    /** @param share of the first's rows that the second likely has too */
    private Narrowing intersected(Narrowing first, Narrowing second, double share) {
        List<AddressSearch> parts = new ArrayList<>(
                first.search() instanceof AddressSearch.Intersection earlier
                        ? earlier.parts()
                        : List.of(first.search()));
        parts.add(second.search());

        long rows = (long) Math.ceil(first.rows().getAsLong() * share);
        return new Narrowing(
                new AddressSearch.Intersection(parts),
                union(first.answered(), second.answered()),
                union(first.provenInCompany(), second.provenInCompany()),
                () -> rows);
    }

    private static Set<Filter> union(Set<Filter> one, Set<Filter> other) {
        return Stream.concat(one.stream(), other.stream()).collect(Collectors.toSet());
    }

    private static LongSupplier once(LongSupplier estimate) {
        AtomicLong known = new AtomicLong(-1);
        return () -> {
            if (known.get() < 0) {
                known.set(estimate.getAsLong());
            }
            return known.get();
        };
    }
}

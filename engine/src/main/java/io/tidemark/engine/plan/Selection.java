package io.tidemark.engine.plan;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Matches;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Where a filter's rows can be.
 *
 * @param files no other file has one
 * @param covers the lookups of each together find all of them, and perhaps others
 */
public record Selection(Set<Long> files, List<List<Matches>> covers) {
    /** Up to here it pays to find out which matches are dead. */
    public static final long FEW_ROWS = 1024;

    public static Selection ofFiles(Set<Long> files) {
        return new Selection(files, List.of());
    }

    public static Selection of(Matches matches) {
        return new Selection(matches.entries().keySet(), List.of(List.of(matches)));
    }

    public Selection and(Selection other) {
        Set<Long> common = new TreeSet<>(files);
        common.retainAll(other.files);
        return new Selection(common, joined(covers, other.covers));
    }

    public Selection or(Selection other) {
        Set<Long> both = new TreeSet<>(files);
        both.addAll(other.files);
        return new Selection(
                both,
                cheapest().flatMap(left -> other.cheapest().map(right -> bounded(joined(left, right), both))).stream()
                        .toList());
    }

    /** About how many rows the cheapest lookups would fetch. */
    public long rows() {
        return cheapest().map(this::rowsOf).orElse(Matches.MANY);
    }

    /** In id order. If the matches are few, it leaves out the files in which all are dead. */
    public Set<Long> filesWithLiveMatches(TableReader reader, long at) {
        return rows() > FEW_ROWS
                ? files
                : livePositions(reader, at).map(SortedMap::keySet).orElse(files);
    }

    /** By file id, for a selection whose rows are counted. Empty if an index was dropped meanwhile. */
    Optional<SortedMap<Long, RoaringBitmap>> livePositions(TableReader reader, long at) {
        SortedMap<Long, RoaringBitmap> live = new TreeMap<>();
        for (Matches matches : cheapest().orElseThrow()) {
            try (Answer answer =
                    lookUp(reader, matches, ReadOptions.LATEST.withAt(at).withAddresses())) {
                answer.forEachRemaining(_ -> live.computeIfAbsent(answer.lastFileId(), _ -> new RoaringBitmap())
                        .add(Address.position(answer.lastAddress())));
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.NOT_READY) {
                    return Optional.empty();
                }
                throw e;
            }
        }
        return Optional.of(live);
    }

    Optional<List<Matches>> cheapest() {
        return files.isEmpty() ? Optional.of(List.of()) : covers.stream().min(Comparator.comparingLong(this::rowsOf));
    }

    Answer lookUp(TableReader reader, Matches matches, ReadOptions options) {
        return reader.lookup(
                matches.probe(), id -> files.contains(id) && matches.entries().containsKey(id), options);
    }

    private long rowsOf(List<Matches> cover) {
        return cover.stream().mapToLong(matches -> matches.rowsIn(files)).sum();
    }

    private static <T> List<T> joined(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Each alternative lists its files. Once that is too much for anyone to fetch its rows, only its index is of interest. */
    private static List<Matches> bounded(List<Matches> cover, Set<Long> files) {
        if (cover.stream().mapToLong(matches -> matches.entries().size()).sum() <= RowFiles.MOST_ROWS + files.size()) {
            return cover;
        }
        Map<Long, Long> anywhere = files.stream().collect(Collectors.toMap(id -> id, _ -> 1L));
        Map<Long, Matches> byIndex = new TreeMap<>();
        cover.forEach(matches -> byIndex.putIfAbsent(
                matches.probe().index().id(), new Matches(matches.probe(), anywhere, false, Matches.MANY)));
        return List.copyOf(byIndex.values());
    }
}

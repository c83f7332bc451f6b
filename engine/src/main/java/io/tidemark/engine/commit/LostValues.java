package io.tidemark.engine.commit;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a stored value with the one that replaces it, and finds what the newer one wipes by leaving fields out. Some
 * elements of a list may name a field that others lack. They have no identity, so each is held against its likeliest successor.
 *
 * @param open the ids of the fields that the newer row, or any of its elements, left out
 */
record LostValues(Set<Integer> open) {
    /** A value that more elements have tells none apart, and would make the search quadratic. */
    private static final int MOST_BEARERS = 64;

    /** What an element has in one flat field that every element states. */
    private record Trait(int field, List<Object> values) {}

    /** The fields of a column that lose a value, each named by its path. */
    Stream<Column> of(Column column, @Nullable Object old, @Nullable Object now) {
        return Stream.concat(
                emptied(column, old, now), in(column, column.name(), Values.comparable(old), Values.comparable(now)));
    }

    private Stream<Column> in(Column field, String path, @Nullable Object old, @Nullable Object now) {
        if (old == null || OpenFields.idsIn(field).noneMatch(open::contains)) {
            return Stream.empty();
        }
        if (now == null) {
            return open.contains(field.id())
                    ? Stream.of(new Column(field.id(), path, field.type(), false))
                    : Stream.empty();
        }
        return switch (field.type()) {
            case Type.ListOf list -> inList(list.element(), pathOf(path, list.element()), (List<?>) old, (List<?>) now);
            case Type.MapOf map -> inMap(map, path, (Map<?, ?>) old, (Map<?, ?>) now);
            default ->
                Types.children(field.type()).stream()
                        .flatMap(child -> in(
                                child,
                                pathOf(path, child),
                                ((Map<?, ?>) old).get(child.name()),
                                ((Map<?, ?>) now).get(child.name())));
        };
    }

    /** The open fields that have a value in the older one, and in no element of the newer. */
    private Stream<Column> emptied(Column field, @Nullable Object old, @Nullable Object now) {
        return where(
                field,
                field.name(),
                Stream.ofNullable(old).toList(),
                Stream.ofNullable(now).toList(),
                (_, kept) -> kept.isEmpty());
    }

    private Stream<Column> inMap(Type.MapOf map, String path, Map<?, ?> old, Map<?, ?> now) {
        return Stream.concat(
                inList(map.key(), pathOf(path, map.key()), old.keySet(), now.keySet()),
                old.keySet().stream()
                        .flatMap(key -> now.get(key) == null
                                ? Stream.empty()
                                : in(map.value(), pathOf(path, map.value()), old.get(key), now.get(key))));
    }

    /** Pairs equal elements, then those that differ only in open fields, then those that are most alike, and the rest in order if they are as many. */
    private Stream<Column> inList(Column element, String path, Collection<?> old, Collection<?> now) {
        List<Object> gone = present(old.stream());
        List<Object> come = present(now.stream());
        Set<Column> lost = new LinkedHashSet<>();
        BiConsumer<Object, Object> compare =
                (before, after) -> in(element, path, before, after).forEach(lost::add);
        pair(gone, come, value -> value, (_, _) -> {});
        pair(gone, come, value -> traits(element, List.of(value)).toList(), compare);
        pairMostAlike(element, gone, come, compare);
        if (gone.size() == come.size()) {
            pair(gone, come, _ -> true, compare);
        }
        return Stream.concat(lost.stream(), unpaired(element, path, gone, come));
    }

    /** Any of the newer elements may stand for any older one, so a value must live on if one of them lacks its field. */
    private Stream<Column> unpaired(Column element, String path, List<Object> gone, List<Object> come) {
        return new LostValues(lackedBy(element, come).filter(open::contains).collect(Collectors.toSet()))
                .where(element, path, gone, come, (before, kept) -> {
                    List<Object> missing = new ArrayList<>(before);
                    pair(missing, new ArrayList<>(kept), value -> value, (_, _) -> {});
                    return !missing.isEmpty();
                });
    }

    /** Takes out the pairs that share more stated fields than either does with another, unless another shares the same ones. */
    private void pairMostAlike(Column element, List<Object> gone, List<Object> come, BiConsumer<Object, Object> pairs) {
        Map<Trait, List<Integer>> bearers = new HashMap<>();
        IntStream.range(0, come.size())
                .forEach(place -> traits(element, List.of(come.get(place)))
                        .forEach(trait -> bearers.computeIfAbsent(trait, _ -> new ArrayList<>())
                                .add(place)));
        bearers.values().removeIf(places -> places.size() > MOST_BEARERS);
        int[] best = new int[come.size()];
        gone.forEach(before -> likest(element, before, bearers)
                .forEach((place, shared) -> best[place] = Math.max(best[place], shared.size())));
        BitSet paired = new BitSet();
        gone.removeIf(before -> {
            Map<Integer, Set<Integer>> likest = likest(element, before, bearers);
            List<Integer> successors = likest.entrySet().stream()
                    .filter(one -> one.getValue().size() == best[one.getKey()]
                            && Collections.frequency(likest.values(), one.getValue()) == 1)
                    .map(Map.Entry::getKey)
                    .toList();
            successors.forEach(paired::set);
            successors.forEach(place -> pairs.accept(before, come.get(place)));
            return !successors.isEmpty();
        });
        remove(come, paired);
    }

    /** By their places, the newer elements that share the most fields with this one, and those fields. */
    private Map<Integer, Set<Integer>> likest(Column element, Object before, Map<Trait, List<Integer>> bearers) {
        Map<Integer, Set<Integer>> shared = new TreeMap<>();
        traits(element, List.of(before))
                .forEach(trait -> bearers.getOrDefault(trait, List.of())
                        .forEach(place -> shared.computeIfAbsent(place, _ -> new HashSet<>())
                                .add(trait.field)));
        int most = shared.values().stream().mapToInt(Set::size).max().orElse(0);
        shared.values().removeIf(fields -> fields.size() < most);
        return shared;
    }

    private Stream<Trait> traits(Column field, List<Object> values) {
        if (values.isEmpty() || open.contains(field.id())) {
            return Stream.empty();
        }
        return field.type().nested()
                ? Types.children(field.type()).stream().flatMap(child -> traits(child, inside(field, child, values)))
                : Stream.of(new Trait(field.id(), values));
    }

    private static void remove(List<Object> values, BitSet places) {
        List<Object> others = IntStream.range(0, values.size())
                .filter(i -> !places.get(i))
                .mapToObj(values::get)
                .toList();
        values.clear();
        values.addAll(others);
    }

    /** The fields of structs inside these values that are null in any of them. */
    static Stream<Integer> lackedBy(Column field, List<Object> values) {
        return Types.children(field.type()).stream().flatMap(child -> {
            List<Object> inner = inside(field, child, values);
            boolean lacked = field.type() instanceof Type.Struct && inner.size() < values.size();
            return Stream.concat(lacked ? Stream.of(child.id()) : Stream.empty(), lackedBy(child, inner));
        });
    }

    /** Takes the pairs that look alike out of both lists. */
    private static void pair(
            List<Object> gone, List<Object> come, UnaryOperator<Object> look, BiConsumer<Object, Object> pairs) {
        Map<Object, Deque<Integer>> places = IntStream.range(0, come.size())
                .boxed()
                .collect(Collectors.groupingBy(i -> look.apply(come.get(i)), Collectors.toCollection(ArrayDeque::new)));
        BitSet paired = new BitSet();
        List<Object> single = new ArrayList<>();
        for (Object before : gone) {
            Deque<Integer> alike = places.get(look.apply(before));
            if (alike != null && alike.poll() instanceof Integer place) {
                paired.set(place);
                pairs.accept(before, come.get(place));
            } else {
                single.add(before);
            }
        }
        gone.clear();
        gone.addAll(single);
        remove(come, paired);
    }

    /** @param loses is given all the older and newer values of an open field */
    private Stream<Column> where(
            Column field,
            String path,
            List<Object> old,
            List<Object> now,
            BiPredicate<List<Object>, List<Object>> loses) {
        if (old.isEmpty()) {
            return Stream.empty();
        }
        if (open.contains(field.id()) && loses.test(old, now)) {
            return Stream.of(new Column(field.id(), path, field.type(), false));
        }
        return Types.children(field.type()).stream()
                .flatMap(child ->
                        where(child, pathOf(path, child), inside(field, child, old), inside(field, child, now), loses));
    }

    private static List<Object> inside(Column field, Column child, List<Object> values) {
        return present(values.stream().flatMap(value -> switch (field.type()) {
            case Type.ListOf _ -> ((List<?>) value).stream();
            case Type.MapOf map ->
                (child.equals(map.key()) ? ((Map<?, ?>) value).keySet() : ((Map<?, ?>) value).values()).stream();
            default -> Stream.ofNullable(((Map<?, ?>) value).get(child.name()));
        }));
    }

    private static List<Object> present(Stream<?> values) {
        return values.filter(Objects::nonNull).collect(Collectors.toCollection(ArrayList::new));
    }

    private static String pathOf(String parent, Column child) {
        return parent + "." + child.name();
    }
}

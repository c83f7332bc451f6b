package io.tidemark.trino;

import io.tidemark.connector.Field;
import io.tidemark.connector.Filter;
import io.tidemark.connector.Indexes;
import java.util.List;
import java.util.stream.Stream;

/** A part of a filter that Trino's domains cannot say. It holds wherever the query's own does. */
sealed interface Clause {
    Filter filter();

    /** The names of indexes that together find all its rows, or none. */
    List<String> servedBy(Indexes indexes);

    record All(List<Clause> parts) implements Clause {
        @Override
        public Filter filter() {
            return Filter.and(parts.stream().map(Clause::filter).toList());
        }

        @Override
        public List<String> servedBy(Indexes indexes) {
            return parts.stream()
                    .flatMap(part -> part.servedBy(indexes).stream())
                    .distinct()
                    .toList();
        }
    }

    record Any(List<Clause> alternatives) implements Clause {
        @Override
        public Filter filter() {
            return Filter.or(alternatives.stream().map(Clause::filter).toList());
        }

        @Override
        public List<String> servedBy(Indexes indexes) {
            return alternatives.stream().anyMatch(one -> one.servedBy(indexes).isEmpty())
                    ? List.of()
                    : new All(alternatives).servedBy(indexes);
        }
    }

    /** What a condition asks of an index. */
    enum Need {
        VALUES,
        PREFIX,
        ORDER
    }

    record On(Field field, Need need, Filter filter) implements Clause {
        @Override
        public List<String> servedBy(Indexes indexes) {
            return indexes.list().stream()
                    .filter(index -> serves(index, index.fields().getFirst()))
                    .map(Indexes.Index::name)
                    .toList();
        }

        private boolean serves(Indexes.Index index, Field first) {
            return first.id() == field.id()
                    && first.functions().containsAll(field.functions())
                    && switch (need) {
                        case VALUES -> index.sorted() || index.fields().size() == 1;
                        case PREFIX -> index.sorted();
                        case ORDER -> index.sorted() && first.functions().isEmpty();
                    };
        }
    }

    static Clause allOf(Stream<Clause> parts) {
        return new All(parts.flatMap(part -> part instanceof All all ? all.parts.stream() : Stream.of(part))
                .distinct()
                .toList());
    }
}

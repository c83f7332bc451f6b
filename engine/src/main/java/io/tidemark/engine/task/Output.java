package io.tidemark.engine.task;

import io.tidemark.engine.Storage;
import io.tidemark.format.part.HashPrefix;
import io.tidemark.store.Twins;
import io.tidemark.store.health.StoreHealth;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Where a task writes: under its job's pin, or under the name of a commit's upload. */
public record Output(String prefix) {
    /** Vectors, shards of the delete log, key sets, receipts of requests and markers. */
    private static final Set<String> WITH_TWINS = Set.of("vectors", "deaths", "keys", "requests", "markers");

    public Supplier<String> names(Storage node, String extension) {
        return () -> node.store()
                .health()
                .choose(
                        () -> anyName(node, extension),
                        name -> WITH_TWINS.contains(extension) ? List.of(name, Twins.of(name)) : List.of(name));
    }

    /** A name whose twin lies in another store, even if that is slow. Empty if no draw gave one. */
    public Optional<String> nameApart(Storage node, String extension) {
        return Stream.concat(Stream.of(names(node, extension).get()), Stream.generate(() -> anyName(node, extension)))
                .limit(StoreHealth.MOST_DRAWS)
                .filter(name -> !node.store().health().crowdsWithoutNeed(name, Twins.of(name)))
                .findFirst();
    }

    /** For a job's object that commits need, that has no twin, and that cannot be made again. */
    public String nameInMainStore(Storage node, String extension) {
        return Stream.generate(() -> anyName(node, extension))
                .filter(name -> node.store().health().furtherStoreOf(name).isEmpty())
                .findFirst()
                .orElseThrow();
    }

    private String anyName(Storage node, String extension) {
        return HashPrefix.tagged(prefix + node.scheduler().uniqueName() + "." + extension);
    }
}

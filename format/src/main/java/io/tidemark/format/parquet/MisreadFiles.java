package io.tidemark.format.parquet;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the files that have a {@link Quirks quirk}. A file's binding says so, unless an earlier release took the file in
 * and knew fewer, or only its values could show one. Such a file is inspected once more.
 */
public record MisreadFiles(ParquetFiles parquet, Scheduler scheduler, ReadCache cache) {
    private static final int PARALLEL_READS = 32;
    private static final int CACHED_BYTES = 256;

    private record Key(ParquetSource origin, List<Column> columns) implements CacheKey {}

    private record Unportable(ParquetSource origin) implements CacheKey {}

    /** As {@link #among}, and also the imported files on which some reader would fail by itself. */
    public Map<ParquetSource, String> toRewrite(Stream<ParquetSource> sources, Schema schema) {
        List<ParquetSource> all = sources.toList();
        Map<ParquetSource, String> found = among(all.stream(), schema);
        // A rewrite keeps those times.
        found.values().removeIf(Binding.CUT_TIMES::equals);
        List<ParquetSource> others = all.stream()
                .filter(source -> source.outsideStore() && !found.containsKey(source))
                .toList();
        List<Boolean> unportable = scheduler.map(others, PARALLEL_READS, this::isUnportable);
        for (int i = 0; i < others.size(); i++) {
            if (unportable.get(i)) {
                found.put(others.get(i), "it has a type that some readers lack");
            }
        }
        return found;
    }

    private boolean isUnportable(ParquetSource source) {
        try {
            return cache.get(new Unportable(source), () -> parquet.hasUnportableTypes(source), answer -> 0);
        } catch (TidemarkException e) {
            // A purge erases rows first of all, and must not wait for a file that has none to erase.
            return false;
        }
    }

    /** Each with its quirk. */
    public Map<ParquetSource, String> among(Stream<ParquetSource> sources, Schema schema) {
        List<ParquetSource> all = sources.toList();
        Map<ParquetSource, Binding> renewed = renewedBindings(all.stream(), schema);
        Map<ParquetSource, String> found = new LinkedHashMap<>();
        for (ParquetSource source : all) {
            String quirk = renewed.getOrDefault(source, source.binding()).quirk();
            if (quirk != null) {
                found.put(source, quirk);
            }
        }
        return found;
    }

    /** What today's rules find in the files that earlier rules or their footers let in. Rows are still read by the stored bindings. */
    public Map<ParquetSource, Binding> renewedBindings(Stream<ParquetSource> sources, Schema schema) {
        List<ParquetSource> old = sources.filter(MisreadFiles::mayHideAQuirk).toList();
        Map<ParquetSource, Binding> renewed = new HashMap<>();
        scheduler
                .map(old, PARALLEL_READS, source -> Map.entry(source, renewed(source, schema)))
                .forEach(entry -> renewed.put(entry.getKey(), entry.getValue()));
        return renewed;
    }

    static boolean mayHideAQuirk(ParquetSource source) {
        return source.etag() != null
                && (source.binding().revision() < Binding.REVISION
                        || source.binding().unchecked())
                && source.binding().quirk() == null;
    }

    private Binding renewed(ParquetSource source, Schema schema) {
        try {
            return cache.get(
                    new Key(source, schema.columns()),
                    () -> parquet.bindingForOthers(source, schema),
                    binding -> CACHED_BYTES);
        } catch (DamagedObjectException e) {
            // A missing or changed file is reported as such by whoever reads it or hands it out.
            return source.binding();
        }
    }
}

package io.tidemark.engine.follow;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Origin;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceManifest;
import io.tidemark.engine.source.SourceReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds what each snapshot changed from the one before, by reading the manifests that only one of the two has. That
 * holds for any two snapshots, and does not rely on how a writer marks its entries.
 */
public record CompareSnapshots(String layout, List<String> listings)
        implements SourceTask<CompareSnapshots.Differences> {
    private static final int MOST_ENTRIES_TO_READ = 400_000;
    private static final int MOST_ENTRIES_TO_RETURN = 20_000;
    private static final int PARALLEL_READS = 8;
    private static final int BYTES_PER_ENTRY = 600;

    /** One for each listing after the first, up to the one that would make this task too large. */
    public record Differences(List<Difference> list) {}

    private record Listing(String text) implements Origin {}

    private record ListKey(Listing origin) implements CacheKey {}

    private record EntriesKey(SourceManifest.Key origin) implements CacheKey {}

    private record Changed(List<SourceManifest> come, List<SourceManifest> gone, List<SourceManifest> all) {
        static Changed between(List<SourceManifest> before, List<SourceManifest> after) {
            return new Changed(
                    Difference.minus(after, before, SourceManifest::key),
                    Difference.minus(before, after, SourceManifest::key),
                    after);
        }

        long entries() {
            return Stream.concat(come.stream(), gone.stream())
                    .mapToLong(SourceManifest::files)
                    .sum();
        }
    }

    @Override
    public Differences run(NodeContext node, SourceReader source) {
        List<List<SourceManifest>> lists = node.scheduler()
                .map(
                        listings,
                        PARALLEL_READS,
                        listing -> node.cache()
                                .get(
                                        new ListKey(new Listing(listing)),
                                        () -> source.manifests(listing),
                                        list -> (long) list.size() * BYTES_PER_ENTRY));
        List<Changed> steps = new ArrayList<>();
        long toRead = 0;
        for (int i = 1; i < lists.size(); i++) {
            Changed changed = Changed.between(lists.get(i - 1), lists.get(i));
            toRead += changed.entries();
            if (toRead > MOST_ENTRIES_TO_READ) {
                break;
            }
            steps.add(changed);
        }
        List<Difference> differences = new ArrayList<>();
        long size = 0;
        for (Difference difference :
                node.scheduler().map(steps, PARALLEL_READS, step -> differenceOf(step, node, source))) {
            size += difference.size();
            if (size > MOST_ENTRIES_TO_RETURN) {
                break;
            }
            differences.add(difference);
        }
        return new Differences(differences);
    }

    @Override
    public Class<Differences> resultType() {
        return Differences.class;
    }

    private static Difference differenceOf(Changed step, NodeContext node, SourceReader source) {
        List<SourceFile> come = read(step.come, node, source);
        List<SourceFile> gone = read(step.gone, node, source);
        List<SourceFile> added = Difference.minus(come, gone, SourceFile::key);
        long oldest = added.stream()
                .filter(SourceFile::holdsRows)
                .mapToLong(file -> file.provenance().sequence())
                .min()
                .orElse(Long.MAX_VALUE);
        List<SourceManifest> recent = step.all.stream()
                .filter(manifest -> manifest.deletes() && manifest.sequence() >= oldest)
                .toList();
        List<SourceFile> standing = read(recent, node, source).stream()
                .filter(deletes -> deletes.provenance().sequence() >= oldest)
                .toList();
        return new Difference(
                added,
                Difference.minus(gone, come, SourceFile::key),
                Difference.minus(standing, added, SourceFile::key));
    }

    /** A merge of manifests replaces ones that were read a moment ago, so they are kept. */
    private static List<SourceFile> read(List<SourceManifest> manifests, NodeContext node, SourceReader source) {
        return node
                .scheduler()
                .map(
                        manifests,
                        PARALLEL_READS,
                        manifest -> node.cache()
                                .get(
                                        new EntriesKey(manifest.key()),
                                        () -> source.files(manifest),
                                        files -> (long) files.size() * BYTES_PER_ENTRY))
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}

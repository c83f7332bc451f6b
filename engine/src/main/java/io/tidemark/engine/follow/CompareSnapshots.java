package io.tidemark.engine.follow;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Origin;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceManifest;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds what each snapshot changed from the one before, by reading the manifests that only one of the two has. That
 * holds for any two snapshots, also if a writer does not mark what it removed.
 */
public record CompareSnapshots(String layout, List<SourceSnapshot> snapshots)
        implements SourceTask<CompareSnapshots.Differences> {
    private static final int MOST_ENTRIES_TO_READ = 400_000;
    private static final int MOST_ENTRIES_TO_RETURN = 20_000;
    private static final int PARALLEL_READS = 8;
    private static final int BYTES_PER_ENTRY = 600;

    /** One for each snapshot after the first, up to the one that would make this task too large. */
    public record Differences(List<Difference> list) {}

    private record Listing(String text) implements Origin {}

    private record ListKey(Listing origin) implements CacheKey {}

    private record EntriesKey(SourceManifest.Key origin) implements CacheKey {}

    /** @param onlyAdds the manifests that are gone were only merged into new ones, so they need not be read */
    private record Changed(
            List<SourceManifest> come, List<SourceManifest> gone, List<SourceManifest> all, boolean onlyAdds) {
        static Changed between(
                List<SourceManifest> before, List<SourceManifest> after, Predicate<SourceManifest> byChild) {
            List<SourceManifest> come = Difference.minus(after, before, SourceManifest::key);
            List<SourceManifest> gone = Difference.minus(before, after, SourceManifest::key);
            return new Changed(come, gone, after, come.stream().allMatch(byChild) && carriesOver(come, gone));
        }

        /** What a child's manifests do not add was in its parent. So if the counts agree, it has removed nothing. */
        private static boolean carriesOver(List<SourceManifest> come, List<SourceManifest> gone) {
            return Stream.concat(come.stream(), gone.stream()).allMatch(manifest -> manifest.added() != null)
                    && files(come) - added(come) == files(gone);
        }

        private static long files(List<SourceManifest> manifests) {
            return manifests.stream().mapToLong(SourceManifest::files).sum();
        }

        private static long added(List<SourceManifest> manifests) {
            return manifests.stream()
                    .mapToLong(manifest -> Objects.requireNonNull(manifest.added()))
                    .sum();
        }

        long entries() {
            return onlyAdds ? added(come) : files(come) + files(gone);
        }
    }

    @Override
    public Differences run(NodeContext node, SourceReader source) {
        List<List<SourceManifest>> lists = node.scheduler()
                .map(
                        snapshots.stream().map(SourceSnapshot::listing).toList(),
                        PARALLEL_READS,
                        listing -> node.cache()
                                .get(
                                        new ListKey(new Listing(listing)),
                                        () -> source.manifests(listing),
                                        list -> (long) list.size() * BYTES_PER_ENTRY));
        List<Changed> steps = new ArrayList<>();
        long toRead = 0;
        for (int i = 1; i < lists.size(); i++) {
            SourceSnapshot next = snapshots.get(i);
            boolean child = next.parentId() == snapshots.get(i - 1).id();
            Changed changed = Changed.between(
                    lists.get(i - 1), lists.get(i), manifest -> child && manifest.snapshotId() == next.id());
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
        List<SourceFile> come = step.onlyAdds
                ? node.scheduler().map(step.come, PARALLEL_READS, source::addedFiles).stream()
                        .flatMap(List::stream)
                        .toList()
                : read(step.come, node, source);
        List<SourceFile> gone = step.onlyAdds ? List.of() : read(step.gone, node, source);
        List<SourceFile> added = Difference.minus(come, gone, CompareSnapshots::identity);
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
                Difference.minus(gone, come, CompareSnapshots::identity),
                Difference.minus(standing, added, SourceFile::key));
    }

    /** With no sequence numbers, a new file of an old path has the old key. */
    private static List<Object> identity(SourceFile file) {
        return List.of(file.key(), file.size(), file.rows());
    }

    /** A commit often replaces manifests that were read a moment ago, so they are kept. */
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

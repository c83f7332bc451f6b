package io.tidemark.iceberg.follow;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.Census;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.iceberg.metadata.StoreFileIO;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Plans a whole snapshot as Iceberg's specification says. It is the follower's second opinion, so it reads the manifests and
 * matches the deletes by itself. Iceberg's planner would not do, since that skips what a writer's counts and bounds rule out.
 */
final class IcebergCensus {
    private static final int PARALLEL_READS = 32;

    private final Manifests manifests;
    private final Scheduler scheduler;

    IcebergCensus(Manifests manifests, Scheduler scheduler) {
        this.manifests = manifests;
        this.scheduler = scheduler;
    }

    /** With more shares than manifests, several shares divide the entries of one. */
    Census take(Snapshot snapshot, int share, int shares) {
        StoreFileIO io = manifests.io();
        Map<Integer, PartitionSpec> specs = manifests.layout().specs();
        List<DeleteFile> deletes = scheduler
                .map(
                        snapshot.deleteManifests(io).stream().distinct().toList(),
                        PARALLEL_READS,
                        manifest -> every(ManifestFiles.readDeleteManifest(manifest, io, specs), 0, 1))
                .stream()
                .flatMap(List::stream)
                .toList();
        Map<DeleteFile, SourceFile> described = new IdentityHashMap<>();
        deletes.forEach(file -> described.put(file, manifests.describe(file)));
        DeleteScopes scopes = new DeleteScopes(
                specs,
                deletes.stream()
                        .filter(file -> file.content() == FileContent.POSITION_DELETES)
                        .toList());
        List<ManifestFile> all = snapshot.dataManifests(io).stream().distinct().toList();
        int groups = Math.clamp(all.size(), 1, shares);
        int group = share % groups;
        int splits = Math.ceilDiv(shares - group, groups);
        List<ManifestFile> own = IntStream.range(0, all.size())
                .filter(i -> i % groups == group)
                .mapToObj(all::get)
                .toList();
        List<SourceFile> data = new ArrayList<>();
        Map<SourceFile, DataFile> entries = new IdentityHashMap<>();
        for (List<DataFile> files : scheduler.map(
                own,
                PARALLEL_READS,
                manifest -> every(
                        ManifestFiles.read(manifest, io, specs).select(Manifests.DATA_FIELDS),
                        share / groups,
                        splits))) {
            for (DataFile file : files) {
                data.add(manifests.describe(file));
                entries.put(data.getLast(), file);
            }
        }
        return new Census(
                data,
                deletes.stream().map(described::get).toList(),
                file -> scopes.of(Objects.requireNonNull(entries.get(file))).stream()
                        .map(described::get)
                        .toList());
    }

    private static <F extends ContentFile<F>> List<F> every(CloseableIterable<F> reader, int first, int step) {
        try (reader) {
            List<F> files = new ArrayList<>();
            int place = 0;
            for (F file : reader) {
                if (place++ % step == first) {
                    files.add(file);
                }
            }
            return files;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

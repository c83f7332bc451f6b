package io.tidemark.iceberg.follow;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.iceberg.metadata.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.avro.AvroIterable;
import org.apache.iceberg.util.ContentFileUtil;

/**
 * Once a partition column is dropped, Iceberg writes null for it in each manifest that it rewrites. Deletes then miss their
 * files, or meet those of other partitions, for every reader. Nothing tells the right rows of such a snapshot.
 */
record ErasedPartitions(Manifests manifests, Scheduler scheduler, ReadCache cache) {
    private static final int PARALLEL_READS = 8;
    private static final int BYTES_IN_HEAP = 1000;

    private enum Content {
        DATA,
        EQUALITY_DELETES,
        /** Those that name their file apply in any partition. */
        POSITION_DELETES
    }

    private record Kind(Content content, boolean erased) {}

    private record KindsKey(Manifests.Key origin, long layout) implements CacheKey {}

    /** Reads nothing unless the snapshot has deletes in a spec whose column was dropped. */
    void refuse(List<SourcePart> snapshot) {
        snapshot.stream()
                .filter(SourcePart::deletes)
                .map(SourcePart::specId)
                .distinct()
                .filter(spec -> !droppedFields(spec).isEmpty())
                .forEach(spec -> refuse(
                        spec,
                        snapshot.stream()
                                .filter(manifest -> manifest.specId() == spec)
                                .toList()));
    }

    private void refuse(int spec, List<SourcePart> ofSpec) {
        Map<Kind, LongSummaryStatistics> sequences = new HashMap<>();
        scheduler
                .map(
                        ofSpec,
                        PARALLEL_READS,
                        manifest -> cache.get(
                                new KindsKey(
                                        Manifests.Key.of(manifest),
                                        manifests.layout().hash()),
                                () -> sequencesIn(manifest),
                                _ -> BYTES_IN_HEAP))
                .forEach(found -> found.forEach((kind, some) -> sequences
                        .computeIfAbsent(kind, _ -> new LongSummaryStatistics())
                        .combine(some)));
        sequences.forEach((data, oldest) -> sequences.forEach((deletes, newest) -> {
            boolean parted = switch (deletes.content) {
                case DATA -> false;
                case EQUALITY_DELETES -> oldest.getMin() < newest.getMax() && (data.erased || deletes.erased);
                case POSITION_DELETES -> oldest.getMin() <= newest.getMax() && data.erased != deletes.erased;
            };
            if (parted && data.content == Content.DATA) {
                throw ErrorCode.INVALID.error(
                        "Cannot tell which rows are deleted: the source dropped a column of partition spec " + spec
                                + ", and its manifests have since lost that column's values, so any reader may get deleted rows."
                                + " Roll the source back to a snapshot from before the drop, and rewrite the files that have deletes.");
            }
        }));
    }

    private Map<Kind, LongSummaryStatistics> sequencesIn(SourcePart manifest) {
        Set<Integer> written = columnsKnownTo(manifest);
        List<PartitionField> fields = specOf(manifest.specId()).fields();
        List<Integer> lost = droppedFields(manifest.specId()).stream()
                .filter(place -> !written.contains(fields.get(place).sourceId()))
                .toList();
        Map<Kind, LongSummaryStatistics> sequences = new HashMap<>();
        manifests.read(manifest, entry -> {
            boolean erased = lost.stream().anyMatch(place -> entry.partition().get(place, Object.class) == null);
            contentOf(entry)
                    .ifPresent(content -> sequences
                            .computeIfAbsent(new Kind(content, erased), _ -> new LongSummaryStatistics())
                            .accept(Manifests.sequenceOf(entry)));
            return true;
        });
        return sequences;
    }

    private static Optional<Content> contentOf(ContentFile<?> entry) {
        if (!(entry instanceof DeleteFile deletes)) {
            return Optional.of(Content.DATA);
        }
        return deletes.content() == FileContent.EQUALITY_DELETES
                ? Optional.of(Content.EQUALITY_DELETES)
                : Optional.of(Content.POSITION_DELETES)
                        .filter(_ -> ContentFileUtil.referencedDataFileLocation(deletes) == null);
    }

    /** Those of the table's schema when the manifest was written. */
    private Set<Integer> columnsKnownTo(SourcePart manifest) {
        return Json.read("manifest " + manifest.path(), () -> {
            try (AvroIterable<Object> file = Avro.read(manifests.io().newInputFile(manifest.path()))
                    .project(ManifestChanges.STATUS)
                    .build()) {
                return file.getMetadata().get("schema") instanceof String schema
                        ? SchemaParser.fromJson(schema).idToName().keySet()
                        : manifests.layout().dropped();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** By their places in the spec. */
    private List<Integer> droppedFields(int spec) {
        List<PartitionField> fields = specOf(spec).fields();
        return IntStream.range(0, fields.size())
                .filter(place -> !fields.get(place).transform().isVoid()
                        && manifests
                                .layout()
                                .dropped()
                                .contains(fields.get(place).sourceId()))
                .boxed()
                .toList();
    }

    private PartitionSpec specOf(int id) {
        return manifests.layout().specs().getOrDefault(id, PartitionSpec.unpartitioned());
    }
}

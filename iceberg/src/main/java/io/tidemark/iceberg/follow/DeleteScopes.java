package io.tidemark.iceberg.follow;

import io.tidemark.core.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.ContentFileUtil;

/** Which delete files apply to a data file, by Iceberg's specification and by no count or bound. */
public final class DeleteScopes {
    private final Map<Integer, PartitionSpec> specs;
    private final Map<String, List<DeleteFile>> byPath = new HashMap<>();
    private final Map<String, List<DeleteFile>> byPartition = new HashMap<>();
    private final List<DeleteFile> global = new ArrayList<>();

    public DeleteScopes(Map<Integer, PartitionSpec> specs, List<DeleteFile> files) {
        this.specs = specs;
        files.forEach(file -> scopeOf(file).add(file));
    }

    public List<DeleteFile> of(DataFile file) {
        long sequence = Manifests.sequenceOf(file);
        return Stream.of(byPath.get(file.location()), byPartition.get(partitionOf(file)), global)
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .filter(deletes -> isByPosition(deletes)
                        ? reaches(deletes.location(), Manifests.sequenceOf(deletes), sequence)
                        : sequence < Manifests.sequenceOf(deletes))
                .toList();
    }

    /** For position deletes. Iceberg Java ignores those that have the number 0 and PyIceberg does not, so no answer is right. */
    static boolean reaches(String deleteFile, long sequence, long dataSequence) {
        if (sequence == 0 && dataSequence == 0) {
            throw ErrorCode.INVALID.error("Cannot apply " + deleteFile + ": it has the sequence number 0, so Iceberg's"
                    + " readers disagree on whether it counts. Remove it, or commit it again with a higher number.");
        }
        return dataSequence <= sequence;
    }

    private List<DeleteFile> scopeOf(DeleteFile file) {
        if (isByPosition(file) && ContentFileUtil.referencedDataFileLocation(file) instanceof String path) {
            return byPath.computeIfAbsent(path, _ -> new ArrayList<>());
        }
        return !isByPosition(file) && specOf(file).isUnpartitioned()
                ? global
                : byPartition.computeIfAbsent(partitionOf(file), _ -> new ArrayList<>());
    }

    private static boolean isByPosition(DeleteFile file) {
        return file.content() == FileContent.POSITION_DELETES;
    }

    private String partitionOf(ContentFile<?> file) {
        return Manifests.partitionOf(file, specOf(file));
    }

    private PartitionSpec specOf(ContentFile<?> file) {
        return Objects.requireNonNull(specs.get(file.specId()));
    }
}

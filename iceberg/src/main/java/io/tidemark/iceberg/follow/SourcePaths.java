package io.tidemark.iceberg.follow;

import io.tidemark.timeline.state.Folders;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/** What a followed table keeps of the paths and names in its Iceberg source. */
public final class SourcePaths {
    private SourcePaths() {}

    public static String manifestListOf(SourceSnapshot snapshot) {
        return IcebergHead.listingOf(snapshot).path("manifest-list").asText();
    }

    /** Where the table's location led when the snapshot was followed. */
    public static String placeOf(SourceSnapshot snapshot) {
        return IcebergHead.listingOf(snapshot).path(IcebergHead.PLACE).asText();
    }

    /** Iceberg's writers still obey the two older properties. A folder of metadata stands for the location that the table then had. */
    static List<String> foldersOf(TableMetadata metadata) {
        Stream<String> declared = Stream.of(
                        TableProperties.WRITE_DATA_LOCATION,
                        TableProperties.WRITE_METADATA_LOCATION,
                        "write.object-storage.path",
                        "write.folder-storage.path")
                .flatMap(name -> Stream.ofNullable(metadata.properties().get(name)));
        Stream<String> used = Stream.concat(
                        metadata.previousFiles().stream().map(TableMetadata.MetadataLogEntry::file),
                        metadata.snapshots().stream().flatMap(one -> Stream.ofNullable(one.manifestListLocation())))
                .map(Folders::of)
                .distinct()
                .map(folder -> folder.replaceFirst("/metadata/$", "/"));
        return Stream.of(Stream.of(metadata.location()), declared, used)
                .flatMap(folders -> folders)
                .filter(folder -> !folder.isBlank())
                .distinct()
                .toList();
    }

    /** Whether the snapshot's files got their values by this mapping. */
    public static boolean isBoundBy(SourceSnapshot snapshot, String nameMapping) {
        return IcebergHead.listingOf(snapshot)
                .path(IcebergHead.RULES)
                .asText()
                .equals(SourceLayout.rules(List.of(), nameMapping));
    }

    public static boolean isSpelledAs(String path, String location, Provenance provenance) {
        return Manifests.spellingOf(path, location) == provenance.spelling();
    }
}

package io.tidemark.iceberg.follow;

import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.List;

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

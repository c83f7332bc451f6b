package io.tidemark.iceberg.follow;

import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;

/** What a followed table keeps of the paths in its Iceberg source. */
public final class SourcePaths {
    private SourcePaths() {}

    public static String manifestListOf(SourceSnapshot snapshot) {
        return IcebergHead.listingOf(snapshot).path("manifest-list").asText();
    }

    /** Where the table's location led when the snapshot was followed. */
    public static String placeOf(SourceSnapshot snapshot) {
        return IcebergHead.listingOf(snapshot).path(IcebergHead.PLACE).asText();
    }

    public static boolean isSpelledAs(String path, String location, Provenance provenance) {
        return Manifests.spellingOf(path, location) == provenance.spelling();
    }
}

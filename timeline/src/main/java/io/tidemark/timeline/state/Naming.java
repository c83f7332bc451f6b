package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * What the {@linkplain SnapshotInstants name} of a snapshot is made of, besides its distance.
 *
 * @param checksum of the snapshot alone, so that it can be worked out once the source has expired those before
 * @param passed if the follower has not taken the steps of reads, how many commits it has passed at once. Their name then still stands
 *     for the snapshot's rows, in the same order, though its new files may have other ids. Otherwise 0.
 * @param unclaimed the follower could not learn that the name is this snapshot's, so it is recorded beyond all names
 */
public record Naming(long checksum, int passed, @Since(7) boolean unclaimed) {
    public static Naming of(String identity) {
        return new Naming(
                UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8))
                        .getLeastSignificantBits(),
                0,
                false);
    }

    public Naming passing(int commits) {
        return new Naming(checksum, commits, unclaimed);
    }

    public Naming withoutClaim() {
        return new Naming(checksum, passed, true);
    }
}

package io.tidemark.delta;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a table demands of its readers and writers. */
record Protocol(
        int minReaderVersion,
        @Nullable Set<String> readerFeatures,
        @Nullable Set<String> writerFeatures) {
    private static final int NEWEST_READER_VERSION = 3;
    private static final Pattern HONOURED = Pattern.compile(
            "columnMapping|deletionVectors|timestampNtz|v2Checkpoint|vacuumProtocolCheck|geospatial|(typeWidening|variantType|variantShredding)(-preview)?");

    /** They ask nothing of readers, but an acknowledged commit need not be in the table's log. */
    private static final Pattern COMMITS_ELSEWHERE = Pattern.compile("(coordinatedCommits|managedCommit|redirect).*");

    /** Why such a table cannot be followed. */
    Optional<String> objection() {
        if (minReaderVersion > NEWEST_READER_VERSION) {
            return Optional.of("it needs a reader of version " + minReaderVersion + ", and the newest supported is "
                    + NEWEST_READER_VERSION);
        }
        return Stream.concat(
                        Stream.ofNullable(readerFeatures)
                                .flatMap(Set::stream)
                                .filter(HONOURED.asMatchPredicate().negate()),
                        Stream.ofNullable(writerFeatures)
                                .flatMap(Set::stream)
                                .filter(COMMITS_ELSEWHERE.asMatchPredicate()))
                .distinct()
                .sorted()
                .map(feature -> "the table feature '" + feature + "' is not supported")
                .reduce((one, other) -> one + ", and " + other);
    }
}

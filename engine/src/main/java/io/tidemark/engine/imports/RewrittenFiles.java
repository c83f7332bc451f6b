package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.FileVersion;
import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.identity.ContentDigest;
import io.tidemark.format.parquet.identity.Examination.Likeness;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Folders;
import io.tidemark.timeline.state.TableState;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table takes each path once, so the rows of a file that has replaced a taken one would be passed over in silence. */
record RewrittenFiles(Storage node, TableState table) {
    private static final int PARALLEL_READS = 32;
    private static final int LARGEST_FILE_WITH_NO_ROWS = 64 << 10;

    /**
     * @param taken by location, files that the table has taken, as they are now
     * @return those of which nothing shows whether the table has their present rows. It reads none of them any more.
     */
    List<String> requireNoneAmong(Map<String, ObjectInfo> taken) {
        if (taken.isEmpty()) {
            return List.of();
        }
        Map<Long, ObjectInfo> doubted = new HashMap<>();
        taken.values().forEach(file -> doubted.put(FileVersion.pathOf(file.location()), file));
        Map<Long, FileVersion> others = new TreeMap<>();
        Map<Long, ObjectInfo> all = Map.copyOf(doubted);
        Map<Long, ObjectInfo> unverified = new HashMap<>(all);
        Consumer<FileVersion> compare = then -> {
            if (then.marksALoss() && all.get(then.path()) instanceof ObjectInfo back) {
                throw ErrorCode.INVALID.error("Cannot import " + back.location() + ": table '" + table.name()
                        + "' gave it up as lost, and a path is taken only once. To add its rows, give it a new name."
                        + " Otherwise move it out of the folder.");
            }
            if (all.get(then.path()) instanceof ObjectInfo now) {
                if (now.etag().equals(then.etag()) && now.size() == then.size()) {
                    doubted.remove(then.path());
                    others.remove(then.path());
                    if (!then.wasOnlyListed()) {
                        unverified.remove(then.path());
                    }
                } else if (doubted.containsKey(then.path())) {
                    others.put(then.path(), then);
                }
            }
        };
        table.retainedFiles(FileQuery.in(Folders.holding(taken.keySet())))
                .map(DataFile::source)
                .filter(file -> taken.containsKey(file.location()))
                .map(FileVersion::of)
                .forEach(compare.andThen(inUse -> unverified.remove(inUse.path())));
        if (doubted.size() > others.size()) {
            new ReleasedFiles(node, table.paths()).versions().forEach(compare);
        }
        List<ObjectInfo> unknown = doubted.values().stream()
                .filter(file -> !others.containsKey(FileVersion.pathOf(file.location())))
                .toList();
        requireUnchangedSinceRelease(unknown);
        List<FileVersion> found = node.scheduler().map(unknown, PARALLEL_READS, this::versionNow);
        // A change from now on will show, whatever time it bears.
        new ReleasedFiles(node, table.paths()).addVersions(table, found);
        node.scheduler().map(List.copyOf(others.values()), PARALLEL_READS, then -> {
            ObjectInfo now = Objects.requireNonNull(doubted.get(then.path()));
            Likeness likeness = now.size() == then.size() ? compare(then, now) : Likeness.OTHER;
            if (likeness != Likeness.SAME) {
                throw refusal(now, likeness);
            }
            return then;
        });
        Stream.concat(found.stream(), others.values().stream())
                .filter(version -> !version.wasOnlyListed())
                .forEach(version -> unverified.remove(version.path()));
        return unverified.values().stream().map(ObjectInfo::location).sorted().toList();
    }

    /** A file with no rows has none to be passed over, whatever it was before. */
    private FileVersion versionNow(ObjectInfo file) {
        return Optional.of(file)
                .filter(_ -> file.size() <= LARGEST_FILE_WITH_NO_ROWS)
                .flatMap(_ -> ifReadable(
                        () -> Optional.of(node.parquet().inspectUnchecked(file.location(), _ -> Binding.BY_NAME))))
                .filter(source -> source.rows() == 0)
                .map(FileVersion::of)
                .orElseGet(() -> FileVersion.asListed(file));
    }

    /** A file that was given up may stay in its folder, rotten or denied. */
    private static <T> Optional<T> ifReadable(Supplier<Optional<T>> read) {
        try {
            return read.get();
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Below feature level 5, cleanup kept no version of the files that it forgot. Only their times can speak. */
    private void requireUnchangedSinceRelease(List<ObjectInfo> files) {
        if (files.isEmpty()) {
            return;
        }
        Map<String, Instant> released = new ReleasedFiles(node, table.paths())
                .timesOfRelease(files.stream().map(ObjectInfo::location).collect(Collectors.toSet()));
        node.scheduler().map(files, PARALLEL_READS, file -> {
            if (released.get(file.location()) instanceof Instant left
                    && ifReadable(() -> node.store().modifiedAt(file.location()))
                            .filter(left::isBefore)
                            .isPresent()) {
                throw refusal(file, Likeness.UNPROVEN);
            }
            return file;
        });
    }

    private TidemarkException refusal(ObjectInfo file, Likeness likeness) {
        boolean proved = likeness == Likeness.OTHER;
        return ErrorCode.INVALID.error("Cannot import " + file.location() + ": it has been "
                + (proved ? "rewritten" : "rewritten, copied or touched") + " since table '" + table.name()
                + "' took it, and a path is taken only once. To add its rows, give it a new name."
                + " If the table still reads the earlier file, put that back or run `tidemark repair`."
                + (proved ? "" : " If it does not, and the rows are the same, move the file out of the folder."));
    }

    /** A copy or a restore changes the ETag alone. An equal footer proves nothing, since a corrected value can leave it so. */
    private Likeness compare(FileVersion then, ObjectInfo now) {
        if (then.digest() instanceof String digest) {
            return digest.equals(ContentDigest.of(node.store(), now, _ -> {})) ? Likeness.SAME : Likeness.OTHER;
        }
        if (then.footerChecksum() != FileVersion.UNREAD_FOOTER
                && then.footerChecksum()
                        != node.parquet()
                                .inspectUnchecked(now.location(), _ -> Binding.BY_NAME)
                                .footerChecksum()) {
            return Likeness.OTHER;
        }
        return then.etag() instanceof String etag && ContentDigest.givesEtag(node.store(), now, etag)
                ? Likeness.SAME
                : Likeness.UNPROVEN;
    }
}

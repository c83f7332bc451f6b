package io.tidemark.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** What one stat call says about a file. */
record FileStatus(boolean regular, long size, long modifiedNanos, long inode, int links) {
    /** Empty only if the file is absent: a file that cannot be examined must not look like the end of a log. */
    static Optional<FileStatus> of(Path path) throws IOException {
        try {
            Map<String, Object> values =
                    Files.readAttributes(path, "unix:isRegularFile,size,lastModifiedTime,ino,nlink");
            Function<String, Object> value = name -> Objects.requireNonNull(values.get(name));
            return Optional.of(new FileStatus(
                    (Boolean) value.apply("isRegularFile"),
                    (Long) value.apply("size"),
                    ((FileTime) value.apply("lastModifiedTime")).to(TimeUnit.NANOSECONDS),
                    (Long) value.apply("ino"),
                    (Integer) value.apply("nlink")));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    ObjectInfo info(String location) {
        return new ObjectInfo(
                location,
                size,
                Long.toHexString(size) + "-" + Long.toHexString(modifiedNanos) + "-" + Long.toHexString(inode));
    }
}

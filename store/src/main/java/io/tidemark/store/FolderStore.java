package io.tidemark.store;

import io.tidemark.core.Buffers;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A store in a folder of a POSIX file system, which any number of processes may share. It also reads {@code file:}
 * URIs. Whatever a call returns or shows of its own objects survives a power cut; {@link PendingFile} says how.
 * Once its claim has been read, every call is {@code unavailable} while that is not there.
 */
public final class FolderStore implements ObjectStore {
    /** The JDK keeps a direct buffer per thread that is as large as that thread's largest transfer. */
    static final int TRANSFER_BYTES = 256 * 1024;

    private static final String READ = "read";
    private static final Pattern NO_SPACE = Pattern.compile("No space left|quota exceeded|File too large");

    /** Each commit lists a log's terms, so their emptied folders must not pile up. Only a late put writes into one again. */
    private static final Pattern TERMS = Pattern.compile("log/[^/]+/terms/");

    private interface FileCall<T> {
        T run() throws IOException;
    }

    private interface ChannelCall {
        boolean run(FileChannel channel) throws IOException;
    }

    private final Path root;
    private final DurableFolders folders;
    private final FolderPresence presence;

    /** The folder is made by the first write. */
    public FolderStore(Path root) {
        this(root, DurableFolders::fsync);
    }

    FolderStore(Path root, DurableFolders.Syncer syncer) {
        this.root = root.toAbsolutePath().normalize();
        this.presence = new FolderPresence(this.root);
        this.folders = new DurableFolders(this.root, syncer, presence::knowsClaim);
    }

    @Override
    public byte[] get(String location) {
        ObjectInfo info = stat(location).orElseThrow(() -> new MissingObjectException(location));
        byte[] bytes = read(new Slice(location, 0, info.size()));
        presence.noteRead(location, bytes);
        return bytes;
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        ReadChecks.requireValid(slice, target, targetOffset);
        presence.during(() -> {
            readInto(slice, etag, target, targetOffset);
            return true;
        });
    }

    /** Opening a file and looking at it cost ten times as much as reading a few KB. */
    @Override
    public void readInTurn(Excerpt excerpt, ObjIntConsumer<ByteBuffer> visitor) {
        List<Slice> parts = excerpt.parts();
        byte[] buffer = Buffers.take(
                Math.toIntExact(parts.stream().mapToLong(Slice::length).max().orElse(0)));
        presence.during(() -> {
            // First, so that a replaced file is not called a damaged one.
            requireMatch(excerpt.extent(), excerpt.etag());
            return withChannel(excerpt.extent().location(), channel -> {
                for (int i = 0; i < parts.size(); i++) {
                    Slice part = parts.get(i);
                    if (!fill(channel, part, buffer, 0)) {
                        throw ReadChecks.tooShort(part);
                    }
                    visitor.accept(ByteBuffer.wrap(buffer, 0, (int) part.length()), i);
                }
                return true;
            });
        });
        Buffers.giveBack(buffer);
    }

    private void readInto(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        boolean whole = withChannel(slice.location(), channel -> fill(channel, slice, target, targetOffset));
        // Comparing afterwards also catches a change during the read.
        if (etag != null || slice.length() == 0) {
            requireMatch(slice, etag);
        }
        if (!whole) {
            throw ReadChecks.tooShort(slice);
        }
    }

    private void requireMatch(Slice slice, @Nullable String etag) {
        ReadChecks.requireMatch(
                slice, etag, stat(slice.location()).orElseThrow(() -> new MissingObjectException(slice.location())));
    }

    private boolean withChannel(String location, ChannelCall call) {
        try (FileChannel channel = FileChannel.open(readable(location))) {
            return call.run(channel);
        } catch (NoSuchFileException e) {
            throw new MissingObjectException(location);
        } catch (IOException e) {
            throw Files.isDirectory(readable(location))
                    ? new MissingObjectException(location)
                    : failure(READ, location, e);
        }
    }

    /** Returns false if the file ends first. */
    private static boolean fill(FileChannel channel, Slice slice, byte[] target, int targetOffset) throws IOException {
        int length = (int) slice.length();
        for (int done = 0, count; done < length; done += count) {
            ByteBuffer chunk = ByteBuffer.wrap(target, targetOffset + done, Math.min(length - done, TRANSFER_BYTES));
            count = channel.read(chunk, slice.offset() + done);
            if (count < 0) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void put(String location, byte[] bytes) {
        write(location, bytes, true);
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        return write(location, bytes, false);
    }

    @Override
    public Upload upload(String location) {
        PendingFile file = call("write", location, () -> new PendingFile(folders, own(location)));
        return new Upload() {
            private boolean broken;

            @Override
            public void write(byte[] bytes, int offset, int length) {
                try {
                    file.write(bytes, offset, length);
                } catch (IOException e) {
                    broken = true;
                    throw failure("write", location, e);
                }
            }

            @Override
            public void finish() {
                if (broken) {
                    throw ErrorCode.UNAVAILABLE.error("Cannot finish " + location + ": an earlier write failed");
                }
                call("write", location, () -> file.publish(true));
                close();
            }

            @Override
            public void close() {
                try {
                    file.close();
                } catch (IOException e) {
                    throw failure("write", location, e);
                }
            }
        };
    }

    @Override
    public Optional<Instant> modifiedAt(String location) {
        Path path = readable(location);
        return call(
                READ, location, () -> FileStatus.of(path).map(found -> Instant.EPOCH.plusNanos(found.modifiedNanos())));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        Path path = readable(location);
        return call(READ, location, () -> {
            Optional<FileStatus> status = FileStatus.of(path).filter(FileStatus::regular);
            if (status.isPresent() && status.get().links() > 1 && !Locations.isUri(location)) {
                folders.syncUnlessGone(Objects.requireNonNull(path.getParent()));
            }
            return status.map(found -> found.info(location));
        });
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return listAfter(folder, "", limit);
    }

    @Override
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        Path path = Locations.isUri(Locations.requireFolder(folder)) ? Locations.pathOf(folder) : root.resolve(folder);
        return call("list", folder, () -> FolderListing.of(folders, path, folder, after, limit));
    }

    /** A copy keeps the time of modification and may get the same inode. The time of the last change moves with a chmod too. */
    @Override
    public Optional<String> arrivalOf(String location) {
        return call(READ, location, () -> {
            try {
                Path path = own(location);
                BasicFileAttributes top = Files.readAttributes(root, BasicFileAttributes.class);
                boolean knowsBirths = !top.creationTime().equals(top.lastModifiedTime());
                return Optional.of(Files.getAttribute(path, "unix:ino") + " "
                        + Files.getAttribute(path, knowsBirths ? "creationTime" : "unix:ctime"));
            } catch (NoSuchFileException absent) {
                return Optional.empty();
            }
        });
    }

    @Override
    public void delete(List<String> locations) {
        List<Path> paths = locations.stream()
                .map(key -> root.resolve(Locations.requireDeletable(key)))
                .toList();
        Set<Path> changed = new LinkedHashSet<>();
        for (Path path : paths) {
            if (!Files.isDirectory(path) && call("delete", path.toString(), () -> Files.deleteIfExists(path))) {
                changed.add(path.getParent());
            }
        }
        for (Path folder : changed) {
            call("delete from", folder.toString(), () -> {
                folders.syncUnlessGone(folder);
                Matcher terms = TERMS.matcher(root.relativize(folder) + "/");
                if (terms.lookingAt()) {
                    folders.removeEmpty(folder, root.resolve(terms.group()));
                }
                return true;
            });
        }
    }

    @Override
    public List<Unfinished> discardUnfinished(List<String> below, Predicate<Unfinished> doomed) {
        List<Unfinished> left = new ArrayList<>();
        for (String folder : below) {
            left.addAll(call(
                    "list",
                    folder,
                    () -> new HiddenFiles(folders, doomed)
                            .discard(root.resolve(Locations.requireFolder(folder)), folder)));
        }
        return left;
    }

    @Override
    public Capabilities capabilitiesOf(String location) {
        return Capabilities.FOLDER;
    }

    @Override
    public String uriOf(String location) {
        if (Locations.isUri(location)) {
            return location;
        }
        boolean folder = location.isEmpty() || location.endsWith("/");
        String uri = (folder ? root.resolve(Locations.requireFolder(location)) : own(location))
                .toUri()
                .toString();
        return folder ? Locations.asFolder(uri) : uri;
    }

    /** Whether a call failed for lack of space. The JDK tells that only in words. */
    public static boolean isFull(TidemarkException failure) {
        return failure.getCause() instanceof IOException cause
                && NO_SPACE.matcher(String.valueOf(cause.getMessage())).find();
    }

    private boolean write(String location, byte[] bytes, boolean replace) {
        return call("write", location, () -> {
            try (PendingFile file = new PendingFile(folders, own(location))) {
                file.write(bytes, 0, bytes.length);
                return file.publish(replace);
            }
        });
    }

    private Path own(String key) {
        return root.resolve(Locations.requireKey(key));
    }

    private Path readable(String location) {
        return Locations.isUri(location) ? Locations.pathOf(location) : own(location);
    }

    private <T> T call(String verb, String location, FileCall<T> call) {
        return presence.during(() -> {
            try {
                return call.run();
            } catch (IOException e) {
                throw failure(verb, location, e);
            }
        });
    }

    static TidemarkException failure(String verb, String location, IOException cause) {
        String message = "Cannot " + verb + " " + location + ": " + cause;
        StoreFault.Kind kind = cause instanceof AccessDeniedException ? StoreFault.Kind.DENIED : StoreFault.Kind.FAILED;
        return new StoreFault(kind, verb.equals(READ) ? location : null, message, cause);
    }
}

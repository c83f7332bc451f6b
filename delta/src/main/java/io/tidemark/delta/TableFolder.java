package io.tidemark.delta;

import io.delta.kernel.exceptions.TableNotFoundException;
import io.delta.kernel.internal.util.FileNames;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's files lie. Every path passes the allowed places, because a log can name anything.
 *
 * @param place ends in a slash
 */
record TableFolder(String place, ImportPolicy policy, ObjectStore store, Scheduler scheduler, ReadCache cache) {
    static final String LOG = "_delta_log";
    static final String HINT = LOG + "/_last_checkpoint";
    static final int FULL_PAGE = 1_000;

    private static final int SMALL_FILE_BYTES = 2 << 20;
    private static final int BYTES_AT_ONCE = 64 << 20;

    /** Takes a path that is not percent-encoded. */
    String below(String path) {
        return policy.check(
                Locations.isFileUri(place)
                        ? Locations.pathOf(place).resolve(path).toString()
                        : place + path);
    }

    /** Takes a path as the log has it. Spark ignores its doubled slashes, even on S3. */
    String locate(URI logged) {
        URI path = LoggedPaths.unmarked(logged);
        String plain = Objects.requireNonNull(path.normalize().getPath(), () -> path + " is not a path");
        if (!isAbsolute(path)) {
            return below(plain);
        }
        if (path.getScheme() == null) {
            String bucket = Objects.requireNonNullElse(path.getAuthority(), Locations.bucketOf(place));
            return policy.check(Locations.isFileUri(place) ? "file:" + path : "s3://" + bucket + plain);
        }
        return policy.check(
                path.getScheme().equals("file")
                        ? path.toString()
                        : path.getScheme() + "://" + path.getAuthority() + plain);
    }

    static boolean isAbsolute(URI path) {
        return path.isAbsolute() || path.getRawPath().startsWith("/");
    }

    String commit(long version) {
        return below(FileNames.deltaFile(LOG, version));
    }

    /** They all lie in one folder, however a checkpoint spells that. */
    String sidecar(String path) {
        return below(LOG + "/" + FileNames.SIDECAR_DIRECTORY + "/"
                + LoggedPaths.unmarked(URI.create(nameOf(path))).getPath());
    }

    /** The log's numbered files, from a name on. Pages are fetched as the stream is used. */
    Stream<ObjectInfo> logFrom(String name, int firstPage) {
        String folder = Locations.asFolder(below(LOG));
        // A local folder is read whole for each page.
        int first = Locations.isFileUri(place) ? Integer.MAX_VALUE : firstPage;
        return Stream.iterate(
                        store.listAfter(folder, folder + name.substring(0, name.length() - 1), first),
                        page -> !page.isEmpty(),
                        page -> page.size() < first
                                ? List.of()
                                : store.listAfter(folder, page.getLast().location(), FULL_PAGE))
                .flatMap(List::stream)
                .takeWhile(file -> Character.isDigit(file.location().charAt(folder.length())));
    }

    ParquetFiles parquet() {
        return new ParquetFiles(store, scheduler, cache);
    }

    /** For one file whose size and tag are known. A small one then takes one request in place of four. */
    ParquetFiles parquetFor(ObjectInfo file) {
        byte[] whole = file.size() > SMALL_FILE_BYTES
                ? new byte[0]
                : store.read(new Slice(file.location(), 0, file.size()), file.etag());
        return parquet().through(new ForwardingStore(store) {
            @Override
            public Optional<ObjectInfo> stat(String location) {
                return Optional.of(file);
            }

            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                if (slice.offset() + slice.length() > whole.length) {
                    super.read(slice, etag, target, targetOffset);
                } else {
                    System.arraycopy(whole, (int) slice.offset(), target, targetOffset, (int) slice.length());
                }
            }
        });
    }

    /** Small reads mostly wait, unless the store is a folder. */
    <A, B> List<B> readAll(List<A> files, Function<A, B> read) {
        return readAll(files, SMALL_FILE_BYTES, read);
    }

    <A, B> List<B> readAll(List<A> files, long largestBytes, Function<A, B> read) {
        int atOnce = Math.clamp(
                BYTES_AT_ONCE / Math.max(1, largestBytes), 4, store.distance().near() ? 4 : 128);
        return scheduler.map(files, atOnce, read);
    }

    /** Gives what Kernel and the parsers throw one of our codes. An error of the store keeps its own. */
    <T> T reading(Callable<T> work) {
        try {
            return work.call();
        } catch (TableNotFoundException e) {
            throw ErrorCode.NOT_FOUND.error("There is no Delta table at " + place + ": it has no commit in " + LOG, e);
        } catch (Exception e) {
            List<Throwable> causes = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .toList();
            for (Throwable cause : causes) {
                if (cause instanceof TidemarkException own) {
                    throw own;
                }
            }
            String why = Objects.requireNonNullElse(
                    causes.getLast().getMessage(), causes.getLast().toString());
            throw ErrorCode.INVALID.error(
                    "Cannot read the Delta table at " + place + ": " + why.replace(KernelFiles.ROOT, place), e);
        }
    }

    static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}

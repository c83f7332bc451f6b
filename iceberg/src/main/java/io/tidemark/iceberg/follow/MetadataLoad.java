package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import io.tidemark.core.Allowance;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ObjectInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * One request for a source's metadata. It reads nothing if the version is the known one, and otherwise takes an allowance for what it
 * reads. Iceberg's clients take neither as an argument, so their HTTP client and their file access find it on the thread.
 */
final class MetadataLoad {
    private static final ThreadLocal<@Nullable MetadataLoad> CURRENT = new ThreadLocal<>();

    /** The text, its tree, and the objects that are made of that. */
    private static final int HEAP_PER_BYTE_OF_JSON = 8;

    private static final int STEP_BYTES = 64 << 10;

    /**
     * What tells one state of a source's metadata from all others: the catalog's ETag, or the file's name.
     *
     * @param jsonBytes the size of that metadata
     */
    record Version(String tag, long jsonBytes) {}

    private final @Nullable Version known;
    private final boolean skipsKnown;
    private final Allowance allowance;
    private @Nullable String tag;
    private boolean asked;
    private boolean unchanged;
    private long chargedBytes;
    private long jsonBytes;

    /** @param skipsKnown false if the caller needs the metadata even so */
    MetadataLoad(@Nullable Version known, boolean skipsKnown, Allowance allowance) {
        this.known = known;
        this.skipsKnown = skipsKnown;
        this.allowance = allowance;
    }

    static Optional<MetadataLoad> current() {
        return Optional.ofNullable(CURRENT.get());
    }

    /** Empty if the source has the known version. */
    Optional<TableMetadata> run(Supplier<TableMetadata> client) {
        CURRENT.set(this);
        try {
            return Optional.of(client.get());
        } catch (RuntimeException e) {
            if (unchanged) {
                return Optional.empty();
            }
            throw e;
        } finally {
            CURRENT.remove();
        }
    }

    /** Of what was read. Null if the catalog names none. */
    @Nullable
    Version version() {
        return tag == null ? null : new Version(tag, jsonBytes);
    }

    /** Returns false for a further request, such as one for older snapshots, which says nothing about the version. */
    boolean beginFirstRequest() {
        boolean first = !asked;
        asked = true;
        return first;
    }

    @Nullable
    String tagToSkip() {
        return skipsKnown && known != null ? known.tag : null;
    }

    void noteTag(@Nullable String found) {
        tag = found;
    }

    /** Ends the client's call. After any other kind of exception, clients try again. */
    RuntimeException endAsUnchanged() {
        unchanged = true;
        return new NotFoundException("The metadata is unchanged");
    }

    /** For a file that a catalog has named. It gives each version a new name. */
    InputFile open(StoreFileIO io, String path) {
        skipIfKnown(path);
        chargeUpTo(
                known != null
                        ? known.jsonBytes
                        : io.stat(path).map(ObjectInfo::size).orElse(0L));
        return read(io, path);
    }

    /** For a table that has no catalog. If it is made anew, its files get the old names. */
    InputFile open(StoreFileIO io, StoreFileIO.Found file) {
        skipIfKnown(file.path() + " " + file.info().etag());
        chargeUpTo(file.info().size());
        return read(io, file.path());
    }

    /** The same parser, which charges for what it has read. */
    JsonParser charging(JsonParser parser) {
        // Loads that all grow from nothing fill the account together, and then end one at a time.
        chargeUpTo(known == null ? 0 : known.jsonBytes);
        long before = jsonBytes;
        return new JsonParserDelegate(parser) {
            private int tokens;

            @Override
            public JsonToken nextToken() throws IOException {
                if (tokens++ % 64 == 0) {
                    noteSize(before + currentLocation().getByteOffset());
                }
                return super.nextToken();
            }
        };
    }

    private void skipIfKnown(String found) {
        if (beginFirstRequest()) {
            if (found.equals(tagToSkip())) {
                throw endAsUnchanged();
            }
            tag = found;
        } else if (!found.equals(tag)) {
            tag = null;
        }
    }

    private InputFile read(StoreFileIO io, String path) {
        return io.watchedBy((_, bytes) -> noteSize(plainSize(path, bytes))).newInputFile(path);
    }

    /** A gzip file ends with it. Deflate cannot shrink text by more than 1,032 times, and a damaged file may say anything. */
    private static long plainSize(String path, byte[] file) {
        if (file.length < Integer.BYTES
                || TableMetadataParser.Codec.fromFileName(path) != TableMetadataParser.Codec.GZIP) {
            return file.length;
        }
        int stated = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - Integer.BYTES);
        return Math.min(Integer.toUnsignedLong(stated), 1032L * file.length);
    }

    private void noteSize(long bytes) {
        jsonBytes = bytes;
        chargeUpTo(bytes);
    }

    private void chargeUpTo(long bytes) {
        if (bytes - chargedBytes >= STEP_BYTES) {
            allowance.take((bytes - chargedBytes) * HEAP_PER_BYTE_OF_JSON);
            chargedBytes = bytes;
        }
    }
}

package io.tidemark.delta;

import io.delta.kernel.defaults.engine.DefaultFileSystemClient;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.deletionvectors.DeletionVectorStoredBitmap;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Where the log says that a deletion vector is: in a file of vectors, or in this very text. */
record StoredVector(
        String storageType, String pathOrInlineDv, @Nullable Integer offset, int sizeInBytes, long cardinality) {
    private static final String INLINE = "inline:";

    /** A length before it, and a checksum after. */
    private static final int FRAME_BYTES = 8;

    DeletionVectorDescriptor descriptor() {
        return new DeletionVectorDescriptor(
                storageType, pathOrInlineDv, Optional.ofNullable(offset), sizeInBytes, cardinality);
    }

    SourceFile entry(TableFolder table, SourceFile data) {
        String location = switch (storageType) {
            case DeletionVectorDescriptor.INLINE_DV_MARKER -> INLINE + pathOrInlineDv;
            case DeletionVectorDescriptor.PATH_DV_MARKER -> table.locate(LoggedPaths.uriOf(pathOrInlineDv));
            default -> KernelFiles.locate(table, descriptor().getAbsolutePath(KernelFiles.ROOT));
        };
        Slice blob = new Slice(location, Objects.requireNonNullElse(offset, 0), sizeInBytes);
        return new SourceFile(
                location,
                sizeInBytes,
                cardinality,
                data.provenance(),
                Map.of(),
                new SourceFile.Deletes(List.of(), false, data.provenance().nameOf(data.location()), blob));
    }

    /** Takes the blob of an {@link #entry}. Kernel would believe a count of 0, so it is given another. */
    static RoaringBitmap read(TableFolder table, Slice blob) throws IOException {
        int size = Math.toIntExact(blob.length());
        StoredVector vector = blob.location().startsWith(INLINE)
                ? new StoredVector(
                        DeletionVectorDescriptor.INLINE_DV_MARKER,
                        blob.location().substring(INLINE.length()),
                        null,
                        size,
                        1)
                : new StoredVector(
                        DeletionVectorDescriptor.PATH_DV_MARKER,
                        KernelFiles.ROOT,
                        Math.toIntExact(blob.offset()),
                        size,
                        1);
        KernelFiles file = new KernelFiles(
                table,
                new LogListing(table),
                _ -> new ObjectStream(table.store(), blob.location(), blob.offset() + size + FRAME_BYTES));
        RoaringBitmap positions = new RoaringBitmap();
        for (long position : new DeletionVectorStoredBitmap(vector.descriptor(), Optional.of(KernelFiles.ROOT))
                .load(new DefaultFileSystemClient(file))
                .toArray()) {
            positions.add(Math.toIntExact(position));
        }
        return positions;
    }
}

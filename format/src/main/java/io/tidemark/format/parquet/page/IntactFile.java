package io.tidemark.format.parquet.page;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.ThriftBytes;
import io.tidemark.format.parquet.footer.Trailer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;

/** Checks all that lies before a file's footer, from front to back. */
public final class IntactFile {
    private IntactFile() {}

    public static void require(StoredFile file, Footer footer, Scheduler scheduler) {
        if (!Arrays.equals(file.read(0, Trailer.magic().length), Trailer.magic())) {
            throw new DamagedObjectException(file.location(), "it does not begin with PAR1");
        }
        Map<Chunk, List<PageLocation>> ownPages = new LinkedHashMap<>();
        footer.groups().stream()
                .flatMap(group -> group.chunks().stream())
                .forEach(chunk -> PageStream.requireIntact(file, chunk, scheduler)
                        .filter(pages -> chunk.seal() != null && chunk.indexLength() > 0)
                        .ifPresent(pages -> ownPages.put(chunk, pages)));
        ownPages.forEach((chunk, pages) -> requireIndexOf(file, chunk, pages));
    }

    /** An offset index has no checksum. */
    private static void requireIndexOf(StoredFile file, Chunk chunk, List<PageLocation> pages) {
        OffsetIndex index = new OffsetIndex();
        try {
            ThriftBytes.decode(
                    ByteBuffer.wrap(file.read(chunk.indexStart(), chunk.indexStart() + chunk.indexLength())), index);
        } catch (IOException e) {
            throw file.damaged(chunk.leaf(), "its offset index is damaged", e);
        }
        if (!pages.equals(index.getPage_locations())) {
            throw file.damaged(chunk.leaf(), "its offset index does not match its pages", null);
        }
    }
}

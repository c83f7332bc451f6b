package io.tidemark.format.parquet.read;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.page.PageStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Holds the pages of one row group to its offset indexes, or else to their sum. Parquet's checksum leaves out a page's count of rows, and a wrong count
 * shifts all later rows. The chunk's end shows that, but a reader may stop before it.
 */
final class PageRows {
    private final OpenFile file;
    private final List<Chunk> chunks;
    private final Map<Long, Optional<PageIndex>> decoded = new HashMap<>();
    private final Map<Long, RangeReads.Range> stored = new HashMap<>();

    private PageRows(OpenFile file, List<Chunk> chunks) {
        this.file = file;
        this.chunks = chunks;
    }

    /** The indexes are read together, once some chunk proves to have checksums and more than one page. */
    static void watch(OpenFile file, List<PageStream> columns) {
        List<PageStream> watched =
                columns.stream().filter(pages -> pages.chunk().seal() == null).toList();
        PageRows rows = new PageRows(
                file,
                watched.stream()
                        .map(PageStream::chunk)
                        .filter(chunk -> chunk.indexLength() > 0)
                        .toList());
        watched.forEach(pages -> pages.onChecksummedPage(firstRow -> rows.check(pages, firstRow)));
    }

    private void check(PageStream pages, int firstRow) {
        Chunk chunk = pages.chunk();
        if (firstRow == 0 && pages.rowsSeen() == chunk.rows()) {
            return;
        }
        Optional<PageIndex> index = decoded.computeIfAbsent(chunk.start(), start -> Optional.of(indexOf(chunk)));
        if (index.isPresent() && !index.get().hasSpan(pages.pageStart(), firstRow, pages.rowsSeen())) {
            // This throws unless the pages add up, and then it is the index that is wrong.
            var unused = file.stored()
                    .withRoomForPages(
                            file.scheduler(), memory -> PageIndex.walkToEnd(file.stored(), pages.rest(memory)));
            decoded.put(chunk.start(), Optional.empty());
        }
    }

    private PageIndex indexOf(Chunk wanted) {
        if (wanted.indexLength() <= 0) {
            return PageIndex.whole(wanted);
        }
        if (stored.isEmpty()) {
            RangeReads reads = new RangeReads(file);
            chunks.forEach(chunk -> stored.computeIfAbsent(
                    chunk.start(), start -> reads.add(chunk.indexStart(), chunk.indexStart() + chunk.indexLength())));
            reads.readInBulk(byte[]::new);
        }
        try {
            return PageIndex.decode(
                    file.stored(),
                    wanted,
                    Objects.requireNonNull(stored.get(wanted.start())).bytes());
        } catch (DamagedObjectException unusable) {
            return PageIndex.whole(wanted);
        }
    }
}

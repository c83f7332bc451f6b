package io.tidemark.format.parquet.write;

import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.page.Codecs;
import io.tidemark.format.parquet.page.PageSeal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/** The compressed pages of one chunk, held until the row group ends and their place in the file is known. */
final class ChunkBuffer {
    private static final int ZSTD_LEVEL = 1;
    /** For pages after one that did not shrink: level 1 takes long to find out that data is random. */
    private static final int ZSTD_SKIMMING_LEVEL = -100;

    private static final int PAGES_BETWEEN_PROBES = 16;
    private static final long BYTES_AROUND_A_PAGE = 160;

    @SuppressWarnings("ArrayRecordComponent")
    record BufferedPage(PageHeader header, byte[] body, int firstRow) {}

    private final Leaf leaf;
    private final GroupWriter.Workspace workspace;
    private final List<BufferedPage> pages = new ArrayList<>();
    private boolean compressible = true;
    private long bytes;
    private int rows;

    ChunkBuffer(Leaf leaf, GroupWriter.Workspace workspace) {
        this.workspace = workspace;
        this.leaf = leaf;
    }

    Leaf leaf() {
        return leaf;
    }

    /** In file order. */
    List<BufferedPage> pages() {
        return pages;
    }

    long sizeInBytes() {
        return bytes;
    }

    long memoryBytes() {
        return bytes + BYTES_AROUND_A_PAGE * pages.size();
    }

    void addData(Bytes body, int values, int pageRows, boolean usesDictionary) {
        BufferedPage page = compress(PageType.DATA_PAGE, body, rows);
        Encoding encoding = usesDictionary ? Encoding.RLE_DICTIONARY : Encoding.PLAIN;
        page.header().setData_page_header(new DataPageHeader(values, encoding, Encoding.RLE, Encoding.RLE));
        pages.add(page);
        rows += pageRows;
    }

    void addDictionary(Bytes body, int values) {
        BufferedPage page = compress(PageType.DICTIONARY_PAGE, body, 0);
        page.header().setDictionary_page_header(new DictionaryPageHeader(values, Encoding.PLAIN));
        pages.add(0, page);
    }

    private BufferedPage compress(PageType type, Bytes body, int firstRow) {
        int length = body.size();
        int bound = Codecs.zstdBound(length);
        if (workspace.compressed.length < bound) {
            workspace.compressed = new byte[bound + bound / 8];
        }
        byte[] compressed = workspace.compressed;
        boolean probes = compressible || pages.size() % PAGES_BETWEEN_PROBES == 0;
        int size = Codecs.compressPage(probes ? ZSTD_LEVEL : ZSTD_SKIMMING_LEVEL, body.array(), length, compressed);
        compressible = size < length - length / 32;
        bytes += size;
        PageHeader header = new PageHeader(type, length, size).setCrc(PageSeal.bodyChecksum(compressed, 0, size));
        return new BufferedPage(header, Arrays.copyOf(compressed, size), firstRow);
    }
}

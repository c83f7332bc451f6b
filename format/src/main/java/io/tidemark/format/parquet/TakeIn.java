package io.tidemark.format.parquet;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The store as one import or commit sees it. {@link ParquetFiles} on it read each footer once, however often they are
 * asked about a file. They read pages only of the small files that fit an allowance for the whole take-in.
 */
public final class TakeIn extends ForwardingStore {

    /** Enough for a commit's keys to need no second read of their footers, and too little to empty a cache. */
    private static final long CACHED_FOOTER_BYTES = 16 << 20;

    /** With fewer files a pack would take as many requests as it saves. */
    private static final int LEAST_FILES_TO_PACK = 8;

    /** Neighbouring files share a folder, and S3 limits the requests for each. */
    private static final int FRONTS = 16;

    private record Version(String location, @Nullable String etag) {}

    private record Bound(Survey survey, Schema schema, Binding offered, Binding result) {}

    /** Whether checks that need pages beyond the allowance are left to reads. A file by itself, outside any table, gets them at once. */
    private final boolean defersChecks;

    private final Map<Version, byte[]> wholeFiles = new ConcurrentHashMap<>();
    private final Map<String, Survey> surveys = new ConcurrentHashMap<>();
    private final Map<FileOutline, FileOutline> outlines = new ConcurrentHashMap<>();
    private final Map<List<FileField>, List<FileField>> fieldLists = new ConcurrentHashMap<>();
    private final Map<FileField, FileField> fields = new ConcurrentHashMap<>();
    private final Map<String, byte[]> unpacked = new ConcurrentHashMap<>();
    private volatile boolean packing;
    private volatile @Nullable Bound lastBound;
    private volatile int likelyFooterBytes = Trailer.LEAST_FIRST_READ_BYTES;
    private long pageBytesLeft;
    private long footerBytesLeft = CACHED_FOOTER_BYTES;

    private TakeIn(ObjectStore store, boolean defersChecks, long pageBytes) {
        super(store);
        this.defersChecks = defersChecks;
        this.pageBytesLeft = pageBytes;
    }

    public static TakeIn of(ObjectStore store) {
        return new TakeIn(store, true, BlockSums.SMALL_FILE_BYTES);
    }

    /** A worker's part of a take-in, whose allowance is the server's to spend. */
    public static TakeIn partOf(ObjectStore store, boolean defersChecks) {
        return new TakeIn(store, defersChecks, 0);
    }

    static TakeIn ofOneFile(ObjectStore store) {
        return new TakeIn(store, false, BlockSums.SMALL_FILE_BYTES);
    }

    /** As {@link Scheduler#map}, and leaves {@link FooterPacks} of the footers that it reads. Only a few packs are in memory at once. */
    <F, R> List<R> packing(
            String tableId,
            List<F> files,
            Function<F, String> locationOf,
            Scheduler scheduler,
            int parallelism,
            Function<F, R> inspect) {
        if (!defersChecks() || files.size() < LEAST_FILES_TO_PACK) {
            return scheduler.map(files, parallelism, inspect);
        }
        int packs = (files.size() - 1) / FooterPacks.FILES_PER_PACK + 1;
        List<Integer> order = IntStream.range(0, files.size())
                .boxed()
                .sorted(Comparator.comparingInt(file -> file / FooterPacks.FILES_PER_PACK % ((packs - 1) / FRONTS + 1)))
                .toList();
        List<R> results = new ArrayList<>(Collections.nCopies(files.size(), null));
        AtomicIntegerArray inspected = new AtomicIntegerArray(packs);
        Function<Integer, Integer> step = file -> {
            results.set(file, inspect.apply(files.get(file)));
            int pack = file / FooterPacks.FILES_PER_PACK;
            int first = pack * FooterPacks.FILES_PER_PACK;
            List<F> together = files.subList(first, Math.min(files.size(), first + FooterPacks.FILES_PER_PACK));
            if (inspected.incrementAndGet(pack) == together.size()) {
                List<byte[]> entries = together.stream()
                        .map(each -> Objects.requireNonNullElse(unpacked.remove(locationOf.apply(each)), new byte[0]))
                        .toList();
                FooterPacks.write(inner, tableId, entries, scheduler.nowMillis());
            }
            return file;
        };
        packing = true;
        try {
            // The first shows how much of a file's end to ask for.
            var unused = step.apply(0);
            scheduler.map(order.subList(1, order.size()), parallelism, step);
            return results;
        } finally {
            packing = false;
        }
    }

    /** Only where an ETag pins a file's bytes. In a folder, reading the footer again is cheap and may show a change. */
    void noteFooter(Inspection file) {
        int length = file.source().footerLength();
        likelyFooterBytes = Math.min(Trailer.MOST_FIRST_READ_BYTES, Math.max(likelyFooterBytes, length + length / 4));
        if (packing && capabilitiesOf(file.source().location()).keepsChecksums()) {
            unpacked.put(file.source().location(), FooterPacks.entryOf(file));
        }
    }

    int likelyFooterBytes() {
        return likelyFooterBytes;
    }

    public boolean defersChecks() {
        return defersChecks;
    }

    /** Whether inspecting the file will probably take no request. */
    public boolean hasSurveyed(String location) {
        return defersChecks() && surveys.containsKey(location);
    }

    /** All the file's bytes, in one request, or null if the allowance does not cover them. */
    byte @Nullable [] wholeIfAllowed(StoredFile file, long size) {
        return wholeIfAllowed(file, size, new byte[0]);
    }

    /** @param end its last bytes, which may be all */
    byte @Nullable [] wholeIfAllowed(StoredFile file, long size, byte[] end) {
        Version version = new Version(file.location(), file.etag());
        if (!wholeFiles.containsKey(version) && spendOnPages(size)) {
            wholeFiles.put(version, size > 0 && end.length == size ? end : file.read(0, size));
        }
        return wholeFiles.get(version);
    }

    boolean holds(StoredFile file) {
        return wholeFiles.containsKey(new Version(file.location(), file.etag()));
    }

    private synchronized boolean spendOnPages(long bytes) {
        boolean allowed = bytes <= pageBytesLeft;
        pageBytesLeft -= allowed ? bytes : 0;
        return allowed;
    }

    synchronized boolean mayCacheFooter(long bytes) {
        footerBytesLeft -= bytes;
        return footerBytesLeft >= 0;
    }

    Optional<Survey> surveyOf(String location) {
        return Optional.ofNullable(surveys.get(location));
    }

    public SurveyedFiles surveysOf(List<String> locations) {
        return SurveyedFiles.of(locations.stream()
                .flatMap(location -> surveyOf(location).stream())
                .toList());
    }

    /** As {@link Inspection#bind}. The files of a partition all get the same binding, which is worked out once. */
    Optional<ParquetSource> bind(Survey survey, Schema schema, Binding offered) {
        Bound last = lastBound;
        if (last != null && last.offered.equals(offered) && last.schema.equals(schema) && last.survey.isLike(survey)) {
            return Optional.of(survey.source().withBinding(last.result));
        }
        Optional<ParquetSource> bound = Inspection.bind(survey, schema, offered);
        bound.ifPresent(source -> lastBound = new Bound(survey, schema, offered, source.binding()));
        return bound;
    }

    void keep(Survey survey) {
        surveys.put(survey.source().location(), survey);
    }

    /** Most files have the same outline, and one of a wide table is too large to keep for each. Others share what they can. */
    FileOutline shared(FileOutline outline) {
        FileOutline known = outlines.get(outline);
        if (known != null) {
            return known;
        }
        List<FileField> list =
                outline.fields().stream().map(field -> sharedIn(fields, field)).toList();
        return sharedIn(outlines, outline.withFields(sharedIn(fieldLists, list)));
    }

    private static <T> T sharedIn(Map<T, T> known, T value) {
        return known.computeIfAbsent(value, same -> same);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        byte[] whole = wholeFiles.get(new Version(slice.location(), etag));
        if (whole == null || slice.offset() + slice.length() > whole.length) {
            super.read(slice, etag, target, targetOffset);
        } else {
            ReadChecks.requireValid(slice, target, targetOffset);
            System.arraycopy(whole, (int) slice.offset(), target, targetOffset, (int) slice.length());
        }
    }
}

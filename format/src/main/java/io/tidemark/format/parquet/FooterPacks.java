package io.tidemark.format.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OwnObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a large take-in leaves in the store, so that the builds which follow it need not read its footers again. No record names a
 * pack, and a build does without one that is gone. A pack has no value and no path of its files.
 *
 * <pre>
 * name  = footers/TABLE/FIRST-FILES-MILLIS      FIRST is the identity of the first of FILES files that were taken in a row
 * pack  = Envelope("TMFP", 1) of zstd of entry*
 * entry = identity:16 length:u32 trailer        of the footer's {@linkplain Footer#essenceOf essence}
 * </pre>
 */
public final class FooterPacks {
    public static final FooterPacks NONE = new FooterPacks(List.of());

    public static final int FILES_PER_PACK = 128;

    private static final Logger LOG = LoggerFactory.getLogger(FooterPacks.class);
    private static final String FOLDER = "footers/";
    private static final Pattern NAME = Pattern.compile(".*/([0-9a-f]{32})-([0-9]{1,9})-([0-9]{1,18})");
    private static final Envelope ENVELOPE = new Envelope("TMFP", 1);
    private static final Duration LIFE = Duration.ofDays(1);
    private static final int LONGEST_ENTRY_BYTES = 64 << 10;
    private static final int MOST_PACK_BYTES = FILES_PER_PACK * (KeyDigest.BYTES + Integer.BYTES + LONGEST_ENTRY_BYTES);
    private static final int PARALLEL_COPIES = 64;

    /** A pack that a listing shows. */
    public record Listed(String location, int files) {}

    private record PackKey(OwnObject origin) implements CacheKey {}

    private final List<String> locations;

    public FooterPacks(List<String> locations) {
        this.locations = locations;
    }

    public static String folderOf(String tableId) {
        return FOLDER + tableId + "/";
    }

    /** By the {@linkplain #identityOf identity} of each one's first file. */
    public static Map<String, Listed> list(ObjectStore store, String tableId) {
        Map<String, Listed> packs = new HashMap<>();
        named(store, folderOf(tableId))
                .forEach(name -> packs.put(name.group(1), new Listed(name.group(), Integer.parseInt(name.group(2)))));
        return packs;
    }

    /** For an import that goes on under another table's id. */
    public static void copy(ObjectStore store, Scheduler scheduler, String fromTableId, String toTableId) {
        String from = folderOf(fromTableId);
        scheduler.map(
                named(store, from).map(Matcher::group).toList(),
                PARALLEL_COPIES,
                pack -> store.putIfAbsent(folderOf(toTableId) + pack.substring(from.length()), store.get(pack)));
    }

    /** Those of imports that failed go too. A wrong clock can only cost a build some requests. */
    public static void deleteOld(ObjectStore store, long nowMillis) {
        List<String> old = named(store, FOLDER)
                .filter(name -> Math.abs(nowMillis - Long.parseLong(name.group(3))) > LIFE.toMillis())
                .map(Matcher::group)
                .toList();
        if (!old.isEmpty()) {
            store.delete(old);
        }
    }

    public static String identityOf(ParquetSource file) {
        byte[] text = (file.size() + " " + file.footerChecksum() + " " + file.etag() + " " + file.location())
                .getBytes(StandardCharsets.UTF_8);
        KeyDigest digest = KeyDigest.of(text, 0, text.length);
        return HexFormat.of().toHexDigits(digest.high()) + HexFormat.of().toHexDigits(digest.low());
    }

    /** Nothing for a very long footer. */
    static byte[] entryOf(Inspection file) {
        byte[] essence;
        try {
            essence = Trailer.encode("", 0, file.footer().essenceOf(file.metadata()))
                    .bytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return essence.length > LONGEST_ENTRY_BYTES
                ? new byte[0]
                : ByteBuffer.allocate(KeyDigest.BYTES + Integer.BYTES + essence.length)
                        .put(HexFormat.of().parseHex(identityOf(file.source())))
                        .putInt(essence.length)
                        .put(essence)
                        .array();
    }

    /** @param entries one for each of some files in a row, which may be empty */
    static void write(ObjectStore store, String tableId, List<byte[]> entries, long nowMillis) {
        List<byte[]> fromFirst =
                entries.stream().dropWhile(entry -> entry.length == 0).toList();
        if (fromFirst.isEmpty()) {
            return;
        }
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        fromFirst.forEach(all::writeBytes);
        String name = HexFormat.of().formatHex(fromFirst.get(0), 0, KeyDigest.BYTES) + "-" + fromFirst.size() + "-"
                + nowMillis;
        try {
            store.put(folderOf(tableId) + name, ENVELOPE.seal(Zstd.compress(all.toByteArray(), 1)));
        } catch (TidemarkException e) {
            LOG.debug("Builds will read some footers again: {}", e.getMessage());
        }
    }

    Optional<Footer> find(ParquetSource file, ObjectStore store, ReadCache cache) {
        for (String location : locations) {
            Map<String, byte[]> pack = cache.get(
                    new PackKey(new OwnObject(location)),
                    () -> read(store, location),
                    entries -> entries.values().stream()
                            .mapToLong(entry -> entry.length)
                            .sum());
            byte[] essence = pack.get(identityOf(file));
            if (essence != null) {
                Trailer trailer = new Trailer(file.location(), file.size() - file.footerLength(), essence);
                try {
                    return Optional.of(Footer.of(trailer, trailer.decode()));
                } catch (DamagedObjectException e) {
                    LOG.debug("A footer is read again: {}", e.getMessage());
                }
            }
        }
        return Optional.empty();
    }

    private static Map<String, byte[]> read(ObjectStore store, String location) {
        Map<String, byte[]> entries = new HashMap<>();
        try {
            ByteBuffer body = ENVELOPE.open(store.get(location), location);
            byte[] frame = take(body, body.remaining());
            int size = (int) Objects.checkIndex(Zstd.getFrameContentSize(frame), MOST_PACK_BYTES + 1);
            ByteBuffer all = ByteBuffer.wrap(Zstd.decompress(frame, size));
            while (all.hasRemaining()) {
                entries.put(HexFormat.of().formatHex(take(all, KeyDigest.BYTES)), take(all, all.getInt()));
            }
        } catch (TidemarkException | ZstdException | IndexOutOfBoundsException | BufferUnderflowException e) {
            LOG.debug("Some footers are read again: {}", e.getMessage());
        }
        return entries;
    }

    private static byte[] take(ByteBuffer source, int length) {
        byte[] bytes = new byte[Objects.checkIndex(length, source.remaining() + 1)];
        source.get(bytes);
        return bytes;
    }

    private static Stream<Matcher> named(ObjectStore store, String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(object -> NAME.matcher(object.location()))
                .filter(Matcher::matches);
    }
}

package io.tidemark.format.parquet.identity;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.List;

/**
 * What reading a whole file says about whether it is still the one that was committed.
 *
 * @param found the file as it is now, with its ETag and digest; as it was committed if it is {@code OTHER}
 * @param problem why it is not {@code SAME}
 */
public record Examination(Likeness likeness, ParquetSource found, String problem) {
    public enum Likeness {
        SAME,
        /** It has the same size and footer, as the same rows in another order can. Nothing else is known. */
        UNPROVEN,
        /** It has other bytes, or cannot be read. */
        OTHER
    }

    /** Throws if the file is missing, which may be so on this machine only. */
    public static Examination of(ObjectStore store, ParquetSource source) {
        try {
            ObjectInfo now =
                    store.stat(source.location()).orElseThrow(() -> new MissingObjectException(source.location()));
            requireSameFooter(store, source, now);
            return byContent(store, source, now);
        } catch (MissingObjectException missing) {
            throw missing;
        } catch (DamagedObjectException damage) {
            return new Examination(Likeness.OTHER, source, damage.problem());
        }
    }

    /** Whether it has its old size and footer, and other bytes. */
    public boolean failsDigest() {
        return problem.equals(ContentDigest.MISMATCH);
    }

    static void requireSameFooter(ObjectStore store, ParquetSource source, ObjectInfo now) {
        if (now.size() != source.size()) {
            throw new DamagedObjectException(source.location(), otherSize(source, now));
        }
        Slice footer = new Slice(source.location(), source.size() - source.footerLength(), source.footerLength());
        byte[] bytes = store.read(footer, now.etag());
        if (Envelope.checksum(bytes, 0, bytes.length) != source.footerChecksum()) {
            throw new DamagedObjectException(source.location(), "its footer is not the one that was committed");
        }
    }

    static String otherSize(ParquetSource source, ObjectInfo now) {
        return "it has " + now.size() + " bytes, and had " + source.size();
    }

    private static Examination byContent(ObjectStore store, ParquetSource source, ObjectInfo now) {
        String etag = source.etag();
        boolean untouched = etag == null || etag.equals(now.etag());
        List<EtagRecipe> recipes =
                etag == null || untouched || source.digest() != null ? List.of() : EtagRecipe.guess(etag, now.size());
        String digest = ContentDigest.of(store, now, bytes -> recipes.forEach(recipe -> recipe.update(bytes)));
        if (source.digest() != null && !digest.equals(source.digest())) {
            return new Examination(Likeness.OTHER, source, ContentDigest.MISMATCH);
        }
        ParquetSource found = source.withIdentity(now.etag(), digest);
        // Only Tidemark and a table's writers write in our own store, and never twice under one name.
        return untouched
                        || source.digest() != null
                        || !source.outsideStore()
                        || recipes.stream().anyMatch(EtagRecipe::matches)
                ? new Examination(Likeness.SAME, found, "")
                : new Examination(
                        Likeness.UNPROVEN,
                        found,
                        "it has its old size and footer, but nothing proves the rest the same");
    }
}

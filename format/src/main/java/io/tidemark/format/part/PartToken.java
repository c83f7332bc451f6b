package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Names an uploaded part. It holds no location, so a forged one can name nothing but an upload of its table.
 *
 * <pre>token = "p2." tableId "." uploadName "." dataSize "-" sidecarSize</pre>
 *
 * <p>Writers of 0.1.0 make "p1." tokens, which lack the sidecar's size, and whose objects have no {@link HashPrefix} tag.
 * They end in a time, which is ignored.
 *
 * @param dataSize lets the footer be read alongside the sidecar, which then confirms it; 0 with no data file
 * @param sidecarSize tells what loading it takes; 0 in a "p1." token
 */
public record PartToken(String tableId, UploadName name, long dataSize, long sidecarSize) {
    private static final Pattern FORM = Pattern.compile(
            "p[12]\\.([0-9A-Za-z_-]{1,128})\\.([^.]+)\\.(0|[1-9][0-9]{0,17})(?:-([1-9][0-9]{0,9}))?(?:\\.[0-9]{1,12})?");
    private static final int SHOWN_CHARACTERS = 120;

    public static PartToken parse(String text) {
        Matcher fields = FORM.matcher(text);
        Optional<UploadName> name = fields.matches() ? UploadName.parse(fields.group(2)) : Optional.empty();
        if (name.isEmpty()) {
            throw ErrorCode.INVALID.error(
                    "Invalid part '" + text.substring(0, Math.min(text.length(), SHOWN_CHARACTERS))
                            + "'. Pass the text that its upload returned, unchanged.");
        }
        return new PartToken(
                fields.group(1),
                name.get(),
                Long.parseLong(fields.group(3)),
                Long.parseLong(Objects.requireNonNullElse(fields.group(4), "0")));
    }

    String dataLocation() {
        return location("parquet");
    }

    public Stream<String> locations() {
        return dataSize == 0 ? Stream.of(sidecarLocation()) : Stream.of(sidecarLocation(), dataLocation());
    }

    String sidecarLocation() {
        return location("part");
    }

    private String location(String extension) {
        TablePaths paths = new TablePaths(tableId);
        return sidecarSize == 0 ? paths.uploads() + name + "." + extension : paths.upload(name, extension);
    }

    @Override
    public String toString() {
        return (sidecarSize == 0 ? "p1." : "p2.") + tableId + "." + name + "." + dataSize
                + (sidecarSize == 0 ? "" : "-" + sidecarSize);
    }
}

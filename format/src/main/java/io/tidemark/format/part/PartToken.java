package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names an uploaded part. It holds no location, so a forged one can name nothing but an upload of its table.
 *
 * <pre>token = "p1." tableId "." uploadName "." dataSize ["." microseconds]</pre>
 *
 * @param dataSize lets the footer be read alongside the sidecar, which then confirms it; 0 with no data file
 * @param writingTime about how long the part took to write, or zero. Background work yields when it rises.
 */
public record PartToken(String tableId, UploadName name, long dataSize, Duration writingTime) {
    private static final Pattern FORM =
            Pattern.compile("p1\\.([0-9A-Za-z_-]{1,128})\\.([^.]+)\\.(0|[1-9][0-9]{0,17})(?:\\.([0-9]{1,12}))?");
    private static final int SHOWN_CHARACTERS = 120;

    public PartToken(String tableId, UploadName name, long dataSize) {
        this(tableId, name, dataSize, Duration.ZERO);
    }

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
                Duration.of(Long.parseLong(Objects.requireNonNullElse(fields.group(4), "0")), ChronoUnit.MICROS));
    }

    PartToken writtenIn(Duration time) {
        return new PartToken(tableId, name, dataSize, time);
    }

    String dataLocation() {
        return dataLocation(tableId, name);
    }

    static String dataLocation(String tableId, UploadName name) {
        return new TablePaths(tableId).upload(name, "parquet");
    }

    String sidecarLocation() {
        return new TablePaths(tableId).upload(name, "part");
    }

    @Override
    public String toString() {
        return "p1." + tableId + "." + name + "." + dataSize + "." + writingTime.toNanos() / 1000;
    }
}

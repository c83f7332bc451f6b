package io.tidemark.format.part;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the objects of one upload.
 *
 * @param basis an instant that the writer saw before it began; cleanup voids uploads by it, with no trust in clocks
 */
public record UploadName(long basis, String unique) {
    private static final Pattern FORM = Pattern.compile("([0-9]{16})-([0-9a-f]{32})");

    public static Optional<UploadName> parse(String text) {
        Matcher parts = FORM.matcher(text);
        return parts.matches()
                ? Optional.of(new UploadName(Long.parseLong(parts.group(1)), parts.group(2)))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%016d-%s", basis, unique);
    }
}

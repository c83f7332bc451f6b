package io.tidemark.format.schema;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** Parses ISO 8601 timestamps. The JDK's parser took over half the time of reading a CSV row, so the usual form skips it. */
final class Timestamps {
    private static final String USUAL_FORM = "0000-00-00T00:00:00.000000000";
    private static final Pattern BASIC_OFFSET = Pattern.compile("([+-][0-9]{2})([0-9]{2})$");
    private static final int DATE_CHARACTERS = 10;
    private static final int SECONDS_END = 19;

    private Timestamps() {}

    static LocalDateTime parseLocal(String text) {
        return isUsual(text, text.length()) ? usual(text, text.length()) : LocalDateTime.parse(iso(text));
    }

    static Instant parseInstant(String text) {
        return text.endsWith("Z") && isUsual(text, text.length() - 1)
                ? usual(text, text.length() - 1).toInstant(ZoneOffset.UTC)
                : OffsetDateTime.parse(BASIC_OFFSET.matcher(iso(text)).replaceFirst("$1:$2"))
                        .toInstant();
    }

    private static boolean isUsual(String text, int end) {
        if (end < SECONDS_END || end > USUAL_FORM.length()) {
            return false;
        }
        for (int i = 0; i < end; i++) {
            char wanted = USUAL_FORM.charAt(i);
            char found = text.charAt(i);
            if (wanted == '0' ? found < '0' || found > '9' : found != wanted && !(wanted == 'T' && found == ' ')) {
                return false;
            }
        }
        return true;
    }

    private static LocalDateTime usual(String text, int end) {
        int nanos = 0;
        for (int i = SECONDS_END + 1; i < USUAL_FORM.length(); i++) {
            nanos = nanos * 10 + (i < end ? text.charAt(i) - '0' : 0);
        }
        return LocalDateTime.of(
                twoDigits(text, 0) * 100 + twoDigits(text, 2),
                twoDigits(text, 5),
                twoDigits(text, 8),
                twoDigits(text, 11),
                twoDigits(text, 14),
                twoDigits(text, 17),
                nanos);
    }

    private static int twoDigits(String text, int start) {
        return (text.charAt(start) - '0') * 10 + text.charAt(start + 1) - '0';
    }

    /** SQL puts a space where ISO 8601 has a T. */
    private static String iso(String text) {
        return text.indexOf(' ') >= DATE_CHARACTERS ? text.replaceFirst(" ", "T") : text;
    }
}

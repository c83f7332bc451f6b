package io.tidemark.format.text;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.util.regex.Pattern;

/** Jackson's complaints about users' JSON, less the hints that are meant for programmers. */
public final class JsonErrors {
    private static final Pattern HINTS = Pattern.compile(" \\([^(]* at \\[Source: .*]\\)|, from `[^`]*`");

    private JsonErrors() {}

    public static String describe(JsonProcessingException failure) {
        return HINTS.matcher(failure.getOriginalMessage()).replaceAll("");
    }
}

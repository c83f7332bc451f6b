package io.tidemark.timeline.state;

import io.tidemark.core.ErrorCode;
import java.util.regex.Pattern;

/** The rule for table and index names, which appear in URLs and object names. */
public final class Names {
    private static final Pattern FORM = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}");

    private Names() {}

    public static boolean valid(String name) {
        return FORM.matcher(name).matches();
    }

    public static void check(String kind, String name) {
        if (!valid(name)) {
            throw ErrorCode.INVALID.error("Invalid " + kind + " name '" + name
                    + "': use up to 128 letters, digits, '_', '-' and '.', and don't start with '-' or '.'");
        }
    }
}

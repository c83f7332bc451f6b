package io.tidemark.format.text;

import java.io.BufferedReader;
import java.io.IOException;

/**
 * Stands in for the {@link HeaderMark} where the header has no place for it, as in a file of one column. The first line of
 * values ends in a line feed alone, between lines that end in CRLF. Some strict readers refuse that, but they would take
 * the file's apostrophes for text.
 */
final class LineMark {
    private static final int CHARACTERS_SEARCHED = 128 << 10;

    /** For each of the first lines, whether it has a carriage return. */
    private static final boolean[] RETURNS = {true, false, true};

    private LineMark() {}

    /** Leaves the reader where it was. */
    static boolean isIn(BufferedReader text) throws IOException {
        text.mark(CHARACTERS_SEARCHED);
        boolean found = search(text);
        text.reset();
        return found;
    }

    private static boolean search(BufferedReader text) throws IOException {
        boolean quoted = false;
        int previous = -1;
        int lines = 0;
        for (int i = 1; i < CHARACTERS_SEARCHED && lines < RETURNS.length; i++) {
            int next = text.read();
            if (next < 0) {
                break;
            }
            quoted ^= next == '"';
            if (next == '\n' && !quoted && RETURNS[lines++] != (previous == '\r')) {
                return false;
            }
            previous = next;
        }
        return lines >= 2;
    }
}

package io.tidemark.delta;

import com.fasterxml.jackson.databind.util.StdConverter;
import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.internal.data.DefaultRowBasedColumnarBatch;
import io.delta.kernel.internal.data.DelegateRow;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Makes a URI of a path in the log, where delta-rs leaves spaces and other signs unescaped. Delta's readers tell files apart by
 * their logged text, so each escape that is added here has a mark before it.
 */
final class LoggedPaths extends StdConverter<String, URI> {
    private static final String MARK = "%00";
    private static final Pattern SCHEME = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*:/");
    private static final Pattern UNESCAPED =
            Pattern.compile("[\\p{Z}\\p{Cc}\"#<>?\\[\\\\\\]^`{|}]|%(?!\\p{XDigit}{2})|%(?=00)");
    private static final HexFormat ESCAPES = HexFormat.of().withPrefix("%").withUpperCase();

    @Override
    public URI convert(String logged) {
        return uriOf(logged);
    }

    static URI uriOf(String logged) {
        return URI.create(marked(logged));
    }

    static String marked(String logged) {
        String text = UNESCAPED.matcher(logged).replaceAll(sign -> escaped(sign.group()));
        int first = SCHEME.matcher(text).lookingAt() ? 0 : (text + "/").indexOf('/');
        return text.substring(0, first).replace(":", escaped(":")) + text.substring(first);
    }

    static URI unmarked(URI path) {
        return path.toString().contains(MARK) ? URI.create(path.toString().replace(MARK, "")) : path;
    }

    /** For Kernel, whose replay of the log parses each path strictly. */
    static ColumnarBatch markedIn(ColumnarBatch actions) {
        return new DefaultRowBasedColumnarBatch(
                actions.getSchema(),
                actions.getRows().map(LoggedPaths::markedIn).toInMemoryList());
    }

    private static Row markedIn(Row line) {
        Map<Integer, Object> changed = new HashMap<>();
        for (String verb : List.of("add", "remove")) {
            int at = line.getSchema().indexOf(verb);
            if (at >= 0 && !line.isNullAt(at)) {
                Row action = line.getStruct(at);
                int path = action.getSchema().indexOf("path");
                changed.put(at, new DelegateRow(action, Map.of(path, marked(action.getString(path)))));
            }
        }
        return new DelegateRow(line, changed);
    }

    private static String escaped(String sign) {
        return MARK + ESCAPES.formatHex(sign.getBytes(StandardCharsets.UTF_8));
    }
}

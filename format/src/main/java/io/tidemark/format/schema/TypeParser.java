package io.tidemark.format.schema;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Reads the grammar that {@link Types} gives. */
final class TypeParser {
    private final String text;
    private final boolean allowsEmptyStructs;
    private int position;

    TypeParser(String text, boolean allowsEmptyStructs) {
        this.allowsEmptyStructs = allowsEmptyStructs;
        this.text = text;
    }

    Type parse() {
        Type type = type(0);
        skipSpaces();
        if (position < text.length()) {
            throw invalid("unexpected text at character " + (position + 1));
        }
        return type;
    }

    private Type type(int depth) {
        if (depth > Types.MAX_NESTING) {
            throw invalid("it is nested more than " + Types.MAX_NESTING + " deep");
        }
        String word = word().toLowerCase(Locale.ROOT);
        return switch (word) {
            case "decimal" -> decimal();
            case "list" -> list(depth + 1);
            case "map" -> map(depth + 1);
            case "struct" -> struct(depth + 1);
            default -> primitive(word);
        };
    }

    private Type primitive(String word) {
        for (Type.Primitive primitive : Type.Primitive.values()) {
            if (Types.name(primitive).equals(word)) {
                return primitive;
            }
        }
        throw invalid("use "
                + Arrays.stream(Type.Primitive.values()).map(Types::name).collect(Collectors.joining(", "))
                + ", decimal(p,s), list<t>, map<k,v> or struct<name:t>");
    }

    private Type decimal() {
        expect('(');
        int precision = number();
        expect(',');
        int scale = number();
        expect(')');
        if (precision < 1 || precision > Types.MAX_DECIMAL_PRECISION || scale > precision) {
            throw invalid("the precision must be 1 to " + Types.MAX_DECIMAL_PRECISION
                    + ", and the scale at most the precision");
        }
        return new Type.Decimal(precision, scale);
    }

    private Type list(int depth) {
        expect('<');
        Column element = new Column(0, "element", type(depth), false);
        expect('>');
        return new Type.ListOf(element);
    }

    private Type map(int depth) {
        expect('<');
        Column key = new Column(0, "key", type(depth), true);
        expect(',');
        Column value = new Column(0, "value", type(depth), false);
        expect('>');
        return new Type.MapOf(key, value);
    }

    private Type struct(int depth) {
        expect('<');
        if (allowsEmptyStructs && accept('>')) {
            return new Type.Struct(List.of());
        }
        List<Column> fields = new ArrayList<>();
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        do {
            String name = accept('`') ? quotedName() : word();
            if (name.isEmpty() || !names.add(name)) {
                throw invalid("each field of a struct needs a name of its own");
            }
            expect(':');
            fields.add(new Column(0, name, type(depth), false));
        } while (accept(','));
        expect('>');
        return new Type.Struct(List.copyOf(fields));
    }

    private String quotedName() {
        int end = text.indexOf('`', position);
        while (end >= 0 && text.startsWith("``", end)) {
            end = text.indexOf('`', end + 2);
        }
        if (end < 0) {
            throw invalid("a backquote is not closed");
        }
        String name = text.substring(position, end).replace("``", "`");
        position = end + 1;
        return name;
    }

    private int number() {
        String digits = word();
        if (!digits.matches("[0-9]{1,4}")) {
            throw invalid("expected a small number, not '" + digits + "'");
        }
        return Integer.parseInt(digits);
    }

    private String word() {
        skipSpaces();
        int start = position;
        while (position < text.length()
                && (Character.isLetterOrDigit(text.charAt(position)) || text.charAt(position) == '_')) {
            position++;
        }
        return text.substring(start, position);
    }

    private boolean accept(char wanted) {
        skipSpaces();
        if (position < text.length() && text.charAt(position) == wanted) {
            position++;
            return true;
        }
        return false;
    }

    private void expect(char wanted) {
        if (!accept(wanted)) {
            throw invalid("expected '" + wanted + "' at character " + (position + 1));
        }
    }

    private void skipSpaces() {
        while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
            position++;
        }
    }

    private TidemarkException invalid(String problem) {
        return ErrorCode.INVALID.error("Invalid type '" + Values.abbreviate(text) + "': " + problem);
    }
}

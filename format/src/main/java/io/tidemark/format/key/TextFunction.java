package io.tidemark.format.key;

import io.tidemark.core.Since;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A function of text that an index can apply. Each replaces one character at a time, whatever its neighbours, so it turns a
 * prefix into a prefix. Bytes that are not UTF-8 stay as they are.
 *
 * <p>An index stores the constant, whose number is the version of Unicode. The tables are ours and must never change, since
 * writers and nodes run on different JDKs. A later version needs new constants.
 */
@SuppressWarnings("ImmutableEnumChecker")
public enum TextFunction {
    UPPER_16("upper", () -> table("upper-16.txt")),
    /** A final sigma becomes a plain one, as a capital does. */
    LOWER_16("lower", () -> table("lower-16.txt")),
    NO_SPACES_16("no_spaces", () -> TextFunction.WHITE_SPACE.codePoints().mapToObj(Character::toString)),

    /** It changes the case as {@link #LOWER_16} does, and {@link TextParts} then finds the words. */
    @Since(6)
    WORDS_16("words", () -> table("lower-16.txt")),
    @Since(6)
    TRIGRAMS("trigrams", Stream::empty);

    private static final String WHITE_SPACE = "\t\n\u000B\f\r \u0085\u00A0\u1680\u2000\u2001\u2002\u2003\u2004\u2005"
            + "\u2006\u2007\u2008\u2009\u200A\u2028\u2029\u202F\u205F\u3000";

    private final String text;
    private final Supplier<Stream<String>> words;
    private volatile @Nullable Replacements replacements;

    TextFunction(String text, Supplier<Stream<String>> words) {
        this.text = text;
        this.words = words;
    }

    public static Optional<TextFunction> named(String text) {
        return Stream.of(values())
                .filter(function -> function.text.equalsIgnoreCase(text))
                .findFirst();
    }

    /** Whether it gives a text any number of keys. No function can follow it. */
    public boolean splits() {
        return this == WORDS_16 || this == TRIGRAMS;
    }

    public String text() {
        return text;
    }

    Replacements replacements() {
        Replacements loaded = replacements;
        if (loaded == null) {
            loaded = new Replacements(words.get());
            replacements = loaded;
        }
        return loaded;
    }

    static Stream<String> table(String resource) {
        try (InputStream words = Objects.requireNonNull(TextFunction.class.getResourceAsStream(resource))) {
            return Stream.of(new String(words.readAllBytes(), StandardCharsets.UTF_8).split("\\s+"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

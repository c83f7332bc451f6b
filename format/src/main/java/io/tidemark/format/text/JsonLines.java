package io.tidemark.format.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Lookahead;
import io.tidemark.core.TidemarkException;
import java.io.BufferedInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A file of JSON objects: one after another, in one array, or as the rows of documents that {@link JsonOutput} wrote. */
final class JsonLines<T> extends Lookahead<T> {
    interface Item<T> {
        T read(JsonParser json) throws IOException;

        default void finish() {}

        /** Whether an object that looks like an answer's document is a row all the same. */
        default boolean takesDocuments() {
            return false;
        }
    }

    private static final int LONGEST_START = 512;

    /** After a byte-order mark, and with the white space that a pretty-printer may have added. */
    private static final Pattern DOCUMENT =
            Pattern.compile("(\\xEF\\xBB\\xBF)? \\{ \"instant\" : \\d{1,19} , \"columns\" : \\[ \\{ \"name\" :"
                    .replace(" ", "\\s{0,32}"));

    private final JsonParser json;
    private final Item<T> item;
    private final boolean ofDocuments;

    JsonLines(InputStream source, Charset charset, Item<T> item) {
        this.item = item;
        try {
            InputStream input = new BufferedInputStream(source);
            this.ofDocuments = !item.takesDocuments() && startsAsDocument(input);
            // The parser itself reads Unicode's encodings, with their byte-order marks.
            this.json = charset.name().startsWith("UTF-")
                    ? JsonValues.FACTORY.createParser(input)
                    : JsonValues.FACTORY.createParser(new InputStreamReader(input, charset.newDecoder()));
        } catch (IOException e) {
            throw InputErrors.atLine(1, String.valueOf(e.getMessage()));
        }
    }

    private static boolean startsAsDocument(InputStream input) throws IOException {
        StringBuilder start = new StringBuilder();
        Matcher matcher = DOCUMENT.matcher(start);
        input.mark(LONGEST_START);
        for (int next; !matcher.reset(start).matches() && matcher.hitEnd() && (next = input.read()) >= 0; ) {
            start.append((char) next);
        }
        input.reset();
        return matcher.matches();
    }

    /** Goes from the start of a document to its first row, or to the end of its rows. */
    private JsonToken enterRows() throws IOException {
        if (!skipsField("instant") || !skipsField("columns") || skipOtherFields() != JsonToken.START_ARRAY) {
            throw ErrorCode.INVALID.error("The file begins with the document of a scan or lookup, which has an instant,"
                    + " columns and rows. Only another such document may follow it.");
        }
        return json.nextToken();
    }

    private boolean skipsField(String name) throws IOException {
        if (!name.equals(json.nextFieldName())) {
            return false;
        }
        json.nextToken();
        json.skipChildren();
        return true;
    }

    /** Passes over the document's fields up to the value of its rows, or else to its end. */
    private @Nullable JsonToken skipOtherFields() throws IOException {
        while (json.nextToken() == JsonToken.FIELD_NAME && !json.currentName().equals("rows")) {
            json.nextToken();
            json.skipChildren();
        }
        return json.currentToken() == JsonToken.FIELD_NAME ? json.nextToken() : json.currentToken();
    }

    @Override
    protected @Nullable T read() {
        T next = parse();
        if (next == null) {
            item.finish();
        }
        return next;
    }

    private @Nullable T parse() {
        try {
            boolean first = json.getLastClearedToken() == null && !json.hasCurrentToken();
            JsonToken token = json.nextToken();
            if (ofDocuments) {
                token = first ? enterRows() : token;
                while (token == JsonToken.END_ARRAY) {
                    skipOtherFields();
                    token = json.nextToken() == null ? null : enterRows();
                }
            } else {
                token = first && token == JsonToken.START_ARRAY ? json.nextToken() : token;
                token = token == JsonToken.END_ARRAY ? json.nextToken() : token;
            }
            return token == null ? null : item.read(json);
        } catch (JsonProcessingException e) {
            throw InputErrors.atLine(json.currentLocation().getLineNr(), "Invalid JSON. " + JsonErrors.describe(e));
        } catch (TidemarkException e) {
            throw e.code() == ErrorCode.INVALID
                    ? InputErrors.atLine(json.currentTokenLocation().getLineNr(), e.getMessage())
                    : e;
        } catch (CharacterCodingException e) {
            throw InputErrors.atLine(
                    json.currentLocation().getLineNr(), "It, or a later one, is not in the named charset");
        } catch (CharConversionException e) {
            throw InputErrors.atLine(json.currentLocation().getLineNr(), "It is not Unicode text");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package io.tidemark.format.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Lookahead;
import io.tidemark.core.TidemarkException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** A file of JSON objects: one after another, or in one array. */
final class JsonLines<T> extends Lookahead<T> {
    interface Item<T> {
        T read(JsonParser json) throws IOException;

        default void finish() {}
    }

    private final JsonParser json;
    private final Item<T> item;

    JsonLines(InputStream input, Charset charset, Item<T> item) {
        this.item = item;
        try {
            // The parser itself reads Unicode's encodings, with their byte-order marks.
            this.json = charset.name().startsWith("UTF-")
                    ? JsonValues.FACTORY.createParser(input)
                    : JsonValues.FACTORY.createParser(new InputStreamReader(input, charset.newDecoder()));
        } catch (IOException e) {
            throw InputErrors.atLine(1, String.valueOf(e.getMessage()));
        }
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
            if (first && token == JsonToken.START_ARRAY) {
                token = json.nextToken();
            }
            if (token == JsonToken.END_ARRAY) {
                token = json.nextToken();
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

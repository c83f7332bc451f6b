package io.tidemark.client.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.text.MediaType;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.function.Predicate;

/** A call whose reply is lines of progress and then a result, and whose repeat goes on where it was cut short. */
public final class LongCall {
    private static final int MOST_FRUITLESS_ATTEMPTS = 3;

    private final Servers servers;
    private final Call call;
    private final Predicate<JsonNode> advances;
    private int fruitless;

    /** @param advances gets each report of progress, and says whether this attempt has done work that will last */
    public LongCall(Servers servers, Call call, Predicate<JsonNode> advances) {
        this.servers = servers;
        this.call = call.accepting(MediaType.JSON_LINES.contentType()).asLengthy();
        this.advances = advances;
    }

    public JsonNode result() {
        while (true) {
            Reply reply = servers.send(call, begun -> begun);
            try (reply) {
                return read(reply);
            } catch (IOException e) {
                giveUpIfFruitless(ErrorCode.UNAVAILABLE.error("The reply was cut short: " + e.getMessage(), e));
            } catch (TidemarkException e) {
                giveUpIfFruitless(e);
            }
        }
    }

    private void giveUpIfFruitless(TidemarkException failure) {
        if (failure.code() != ErrorCode.UNAVAILABLE
                || ++fruitless >= MOST_FRUITLESS_ATTEMPTS
                || Thread.currentThread().isInterrupted()) {
            throw failure;
        }
    }

    private JsonNode read(Reply reply) throws IOException {
        BufferedReader lines = new BufferedReader(new InputStreamReader(reply, StandardCharsets.UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            JsonNode json = Json.MAPPER.readTree(line);
            if (!json.has("progress")) {
                Servers.errorIn(line.getBytes(StandardCharsets.UTF_8)).ifPresent(error -> {
                    throw error;
                });
                return json;
            }
            if (advances.test(json.get("progress"))) {
                fruitless = 0;
            }
        }
        throw new IOException("it has no result");
    }
}

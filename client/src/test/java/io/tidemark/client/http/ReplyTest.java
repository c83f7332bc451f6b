package io.tidemark.client.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.core5.concurrent.Cancellable;
import org.junit.jupiter.api.Test;

class ReplyTest {
    @Test
    void aCallThatIsGivenUpWhileItConnectsFailsForThatReason() {
        Connections connections = new Connections(null);
        AtomicReference<Reply> reply = new AtomicReference<>();
        HttpGet request = new HttpGet("http://127.0.0.1:1/") {
            @Override
            public void setDependency(Cancellable connection) {
                reply.get().checkIfWaitingFor(Duration.ZERO);
                // HttpClient throws this if the cancellation has just taken its connection.
                throw new NullPointerException("Connection");
            }
        };
        reply.set(new Reply(connections, request, since -> {
            throw new IOException("the server is down");
        }));

        try {
            assertThatThrownBy(reply.get()::send)
                    .isInstanceOf(IOException.class)
                    .hasMessage("the server is down");
        } finally {
            connections.close();
        }
    }
}

package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.engine.rpc.Message;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * Reads another node's message, and claims its memory first. A forwarded command is held until it has an outcome, which may take
 * workers' reports. So those have another account, and nothing that holds it waits for a message.
 */
final class MessageBody {
    /** The message, the command or result inside it, and what that decodes to. */
    private static final int BYTES_PER_BYTE = 4;

    private MessageBody() {}

    static byte[] read(Exchange exchange) throws IOException {
        long length = exchange.header("Content-Length")
                .map(Long::parseLong)
                .orElseThrow(() -> ErrorCode.INVALID.error("A message between nodes must state its length"));
        long mostBytes = exchange.sizeOf(HeapAccount.ALL) / 2 / BYTES_PER_BYTE;
        if (length > mostBytes) {
            throw ErrorCode.TOO_LARGE.error("A message of " + (length >> 20)
                    + " MiB is too large for this node, which takes " + (mostBytes >> 20) + ". Give it more memory.");
        }
        DataInputStream body = new DataInputStream(exchange.body());
        byte[] head = new byte[(int) Math.min(length, Message.Forward.HEAD_BYTES)];
        body.readFully(head);
        exchange.awaitMemoryOfMessage(
                Message.Forward.begins(head) ? HeapAccount.FORWARDS : HeapAccount.MESSAGES, BYTES_PER_BYTE * length);
        byte[] message = Arrays.copyOf(head, (int) length);
        body.readFully(message, head.length, message.length - head.length);
        return message;
    }
}

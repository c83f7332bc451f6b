package io.tidemark.format.text;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tidemark.format.schema.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;

/**
 * Rows as an Arrow stream. The same rows always give the same bytes, so a client can go on from another server.
 *
 * <p>Readers take a stream that stops between two messages for a whole one. So the first byte of each message goes out with
 * the message before it, and no message ends where a buffer on the way is likely to.
 */
final class ArrowOutput implements RowOutput {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int LEAST_BUFFER_BYTES = 512;
    private static final int ALIGNMENT = 8;
    private static final int MARKER = -1;
    private static final byte[] PADDING = new byte[2 * ALIGNMENT];

    private final OutputStream output;
    private final List<ArrowColumn> columns;
    private final List<ArrowColumn> flattened;
    private long written;
    private long heldBytes;
    private int rows;

    ArrowOutput(OutputStream output, List<Column> columns) {
        this.output = output;
        this.columns = columns.stream().map(ArrowColumn::new).toList();
        this.flattened = this.columns.stream().flatMap(ArrowColumn::flattened).toList();
        FlatBufferBuilder out = new FlatBufferBuilder();
        int fields = Schema.createFieldsVector(
                out,
                this.columns.stream().mapToInt(column -> column.describe(out)).toArray());
        send(out, MessageHeader.Schema, Schema.createSchema(out, Endianness.Little, fields, 0, 0), List.of(), Map.of());
    }

    @Override
    public void write(Object[] row) {
        for (int i = 0; i < columns.size(); i++) {
            heldBytes += columns.get(i).add(row[i]);
        }
        rows++;
        if (heldBytes >= BATCH_BYTES) {
            sendBatch(Map.of());
        }
    }

    @Override
    public long heldBytes() {
        return heldBytes;
    }

    @Override
    public void flush() {
        // A batch that ended by the clock would differ from one reply to the next.
    }

    @Override
    public void finishWith(Map<String, ?> fields) {
        Map<String, String> notes = new HashMap<>();
        fields.forEach((name, value) -> {
            if (value instanceof String text) {
                notes.put(name, text);
            }
        });
        if (rows > 0 || !notes.isEmpty()) {
            sendBatch(notes);
        }
        beginMessage(0);
    }

    private void sendBatch(Map<String, String> notes) {
        List<ByteBuffer> buffers = new ArrayList<>();
        flattened.forEach(column -> column.listBuffers(buffers));
        FlatBufferBuilder out = new FlatBufferBuilder();
        // The builder writes backwards.
        RecordBatch.startNodesVector(out, flattened.size());
        for (int i = flattened.size() - 1; i >= 0; i--) {
            FieldNode.createFieldNode(
                    out, flattened.get(i).count(), flattened.get(i).nullCount());
        }
        int nodes = out.endVector();
        RecordBatch.startBuffersVector(out, buffers.size());
        long offset = lengthOf(buffers);
        for (int i = buffers.size() - 1; i >= 0; i--) {
            offset -= aligned(buffers.get(i).remaining());
            Buffer.createBuffer(out, offset, buffers.get(i).remaining());
        }
        send(
                out,
                MessageHeader.RecordBatch,
                RecordBatch.createRecordBatch(out, rows, nodes, out.endVector(), 0, 0),
                buffers,
                notes);
        flattened.forEach(ArrowColumn::clear);
        rows = 0;
        heldBytes = 0;
    }

    private void send(FlatBufferBuilder out, byte kind, int header, List<ByteBuffer> body, Map<String, String> notes) {
        long bodyLength = lengthOf(body);
        out.finish(Message.createMessage(
                out, MetadataVersion.V5, kind, header, bodyLength, ArrowColumn.describeNotes(out, notes)));
        ByteBuffer message = out.dataBuffer();
        int length = aligned(message.remaining());
        if ((written + 2 * Integer.BYTES + length + bodyLength) % LEAST_BUFFER_BYTES == 0) {
            length += ALIGNMENT;
        }
        beginMessage(length);
        put(message, length);
        body.forEach(buffer -> put(buffer, aligned(buffer.remaining())));
        written += 2 * Integer.BYTES + length + bodyLength;
        put(ByteBuffer.wrap(new byte[] {MARKER}), 1);
    }

    /** A length of 0 ends the stream. */
    private void beginMessage(int length) {
        ByteBuffer prefix = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        prefix.putInt(MARKER).putInt(length).position(written == 0 ? 0 : 1);
        put(prefix, prefix.remaining());
    }

    private void put(ByteBuffer bytes, int paddedLength) {
        try {
            output.write(bytes.array(), bytes.position(), bytes.remaining());
            output.write(PADDING, 0, paddedLength - bytes.remaining());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long lengthOf(List<ByteBuffer> buffers) {
        return buffers.stream().mapToLong(buffer -> aligned(buffer.remaining())).sum();
    }

    private static int aligned(int length) {
        return (length + ALIGNMENT - 1) & -ALIGNMENT;
    }
}

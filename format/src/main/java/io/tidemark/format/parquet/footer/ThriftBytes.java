package io.tidemark.format.parquet.footer;

import java.io.IOException;
import java.nio.ByteBuffer;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/**
 * Lets Thrift decode straight from an array. Through a stream it takes a lock for each byte, copies every bound, and allocates
 * whatever a damaged length says.
 */
public final class ThriftBytes extends TTransport {
    private final byte[] bytes;
    private final int end;
    private int position;

    private ThriftBytes(ByteBuffer encoded) {
        this.bytes = encoded.array();
        this.position = encoded.position();
        this.end = encoded.limit();
    }

    /** Fills the struct from the start of the bytes, and returns how many that took. */
    public static int decode(ByteBuffer encoded, TBase<?, ?> struct) throws IOException {
        ThriftBytes transport = new ThriftBytes(encoded);
        try {
            // The limits stop a damaged count from allocating more than the bytes could hold.
            struct.read(new TCompactProtocol(transport, encoded.remaining(), encoded.remaining()));
        } catch (TException | RuntimeException | StackOverflowError e) {
            throw new IOException(e.getMessage(), e);
        }
        return transport.position - encoded.position();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws TTransportException {
        checkReadBytesAvailable(length);
        System.arraycopy(bytes, position, target, offset, length);
        position += length;
        return length;
    }

    @Override
    public void checkReadBytesAvailable(long length) throws TTransportException {
        if (length < 0 || length > getBytesRemainingInBuffer()) {
            throw new TTransportException("it ends too soon");
        }
    }

    @Override
    public byte[] getBuffer() {
        return bytes;
    }

    @Override
    public int getBufferPosition() {
        return position;
    }

    @Override
    public int getBytesRemainingInBuffer() {
        return end - position;
    }

    @Override
    public void consumeBuffer(int length) {
        position += length;
    }

    @Override
    public TConfiguration getConfiguration() {
        return TConfiguration.DEFAULT;
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void open() {}

    @Override
    public void close() {}

    @Override
    public void updateKnownMessageSize(long size) {}

    @Override
    public void resetMessageSizeAndConsumedBytes(long size) {}
}

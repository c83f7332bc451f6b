package io.tidemark.timeline.log;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;

/** One kind of log object: an {@link Envelope} around a zstd frame of a record in Smile. */
public record StoredForm<T>(Envelope envelope, Class<T> type) {
    static final int COMPRESSION_LEVEL = 1;

    public byte[] encode(T value) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (OutputStream compressed =
                new ZstdOutputStreamNoFinalizer(body, RecyclingBufferPool.INSTANCE, COMPRESSION_LEVEL)) {
            write(value, compressed);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return envelope.seal(body.toByteArray());
    }

    public T decode(byte[] sealed, String location) {
        // Each version only adds to what the earlier ones can hold.
        Envelope used = Envelope.versionOf(
                sealed,
                IntStream.rangeClosed(1, envelope.version())
                        .mapToObj(version -> new Envelope(envelope.magic(), version))
                        .toArray(Envelope[]::new));
        int length = used.open(sealed, location).remaining();
        return read(decompressed(sealed, length), location);
    }

    static void write(Object value, OutputStream plain) {
        try {
            Smile.MAPPER
                    .writer()
                    .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                    .writeValue(plain, value);
        } catch (IOException e) {
            throwIfFromStore(e);
            throw new UncheckedIOException(e);
        }
    }

    T read(InputStream plain, String location) {
        try (plain) {
            return Smile.MAPPER.readValue(plain, type);
        } catch (UnrecognizedPropertyException | InvalidTypeIdException | InvalidFormatException e) {
            // The checksum matched, so these are the bytes that some node meant.
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot read " + location + ": a newer release of Tidemark wrote it. Upgrade this node.", e);
        } catch (IOException e) {
            throwIfFromStore(e);
            throw new DamagedObjectException(location, "it is not a " + type.getSimpleName(), e);
        }
    }

    /** The plain bytes of an envelope's body. The frame has passed its checksum. */
    static InputStream decompressed(byte[] sealed, int bodyLength) {
        try {
            return new ZstdInputStreamNoFinalizer(
                    new ByteArrayInputStream(sealed, Envelope.HEADER_BYTES, bodyLength), RecyclingBufferPool.INSTANCE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Jackson wraps what a stream throws. */
    private static void throwIfFromStore(IOException e) {
        if (e instanceof JsonMappingException
                && !(e instanceof ValueInstantiationException)
                && e.getCause() instanceof TidemarkException failure) {
            throw failure;
        }
    }
}

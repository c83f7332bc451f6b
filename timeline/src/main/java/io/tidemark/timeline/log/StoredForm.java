package io.tidemark.timeline.log;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;

/** One kind of log object: an {@link Envelope} around a zstd frame of a record in Smile. */
record StoredForm<T>(Envelope envelope, Class<T> type) {
    private static final int COMPRESSION_LEVEL = 1;

    byte[] encode(T value) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (OutputStream compressed =
                new ZstdOutputStreamNoFinalizer(body, RecyclingBufferPool.INSTANCE, COMPRESSION_LEVEL)) {
            Smile.MAPPER
                    .writer()
                    .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                    .writeValue(compressed, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return envelope.seal(body.toByteArray());
    }

    T decode(byte[] sealed, String location) {
        // Each version only adds to what the earlier ones can hold.
        Envelope used = Envelope.versionOf(
                sealed,
                IntStream.rangeClosed(1, envelope.version())
                        .mapToObj(version -> new Envelope(envelope.magic(), version))
                        .toArray(Envelope[]::new));
        InputStream body = new ByteArrayInputStream(
                sealed, Envelope.HEADER_BYTES, used.open(sealed, location).remaining());
        try (InputStream plain = new ZstdInputStreamNoFinalizer(body, RecyclingBufferPool.INSTANCE)) {
            return Smile.MAPPER.readValue(plain, type);
        } catch (UnrecognizedPropertyException | InvalidTypeIdException | InvalidFormatException e) {
            // The checksum matched, so these are the bytes that some node meant.
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot read " + location + ": a newer release of Tidemark wrote it. Upgrade this node.", e);
        } catch (IOException e) {
            throw new DamagedObjectException(location, "it is not a " + type.getSimpleName(), e);
        }
    }
}

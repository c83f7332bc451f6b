package io.tidemark.timeline.log.terms;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.log.Aes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What begins a segment. A trim overwrites it, and so destroys the key: a put that lands later brings no erased value back.
 *
 * <pre>
 * fence = envelope("TMFN", 1, key:32 utf8(its segment's folder) utf8(name of the previous fence)?)
 * slot  = envelope("TMSL", 1, AES-CTR(key, counter = slot:i64be 0:i64, batch))
 * </pre>
 *
 * @param previous the last segment before it that has slots
 */
record Fence(Segment segment, SecretKeySpec key, @Nullable Segment previous) {
    private static final Envelope FENCE = new Envelope("TMFN", 1);
    private static final Envelope SLOT = new Envelope("TMSL", 1);
    private static final int KEY_BYTES = 32;

    /** The bytes of the origin, of a ballot, and of a fence that has been trimmed. */
    static byte[] blank() {
        return FENCE.seal(new byte[0]);
    }

    static Fence withNewKey(Segment segment, @Nullable Segment previous, Scheduler scheduler) {
        byte[] key = new byte[KEY_BYTES];
        scheduler.random().nextBytes(key);
        return new Fence(segment, new SecretKeySpec(key, "AES"), previous);
    }

    /** Null if it has been trimmed. */
    static @Nullable Fence decode(Segment segment, byte[] bytes, String location) {
        ByteBuffer body = FENCE.open(bytes, location);
        if (body.remaining() < KEY_BYTES) {
            return null;
        }
        byte[] key = new byte[KEY_BYTES];
        body.get(key);
        String names = StandardCharsets.UTF_8.decode(body).toString();
        if (!names.startsWith(segment.folder())) {
            throw new DamagedObjectException(location, "it is another segment's");
        }
        Segment previous = Segment.parse(names.substring(segment.folder().length()))
                .map(Segment.Name::segment)
                .orElse(null);
        return new Fence(segment, new SecretKeySpec(key, "AES"), previous);
    }

    byte[] encode() {
        byte[] name = (segment.folder()
                        + (previous == null ? "" : previous.fence().first()))
                .getBytes(StandardCharsets.UTF_8);
        return FENCE.seal(
                KEY_BYTES + name.length, body -> body.put(key.getEncoded()).put(name));
    }

    byte[] encrypt(long slot, byte[] batch) {
        return SLOT.seal(toggle(slot, ByteBuffer.wrap(batch)));
    }

    /** The batch has a checksum of its own, which shows bytes that were meant for another name. */
    byte[] decrypt(long slot, byte[] stored, String location) {
        byte[] batch = toggle(slot, SLOT.open(stored, location));
        if (!Envelope.isIntact(batch)) {
            throw new DamagedObjectException(location, "it belongs to another slot or log");
        }
        return batch;
    }

    private byte[] toggle(long slot, ByteBuffer input) {
        return Aes.toggle(
                key, ByteBuffer.allocate(Aes.COUNTER_BYTES).putLong(slot).array(), input);
    }
}

package io.tidemark.format.fuzz;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import io.tidemark.core.Envelope;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Random changes to bytes, with a taste for the numbers that upset a parser. */
public final class Damage {
    private static final int ZSTD_MAGIC = 0xFD2FB528;

    /** An {@link Envelope} from its first byte up to its checksum. */
    private record Sealed(int start, int end) {}

    private Damage() {}

    /** Changes one place, and perhaps the length. */
    public static byte[] of(byte[] sound, Random random) {
        int at = random.nextInt(sound.length + 1);
        int length = Math.min(sound.length - at, 1 + random.nextInt(1 << random.nextInt(7)));
        return switch (random.nextInt(16)) {
            case 0 -> Arrays.copyOf(sound, at);
            case 1 -> spliced(sound, at, at + length, new byte[0]);
            case 2 -> spliced(sound, at, at, patch(sound, random));
            case 3 -> spliced(sound, at, at + Math.min(1, length), varint(number(random)));
            case 4 -> {
                // A repeated opening byte nests deeply.
                byte[] same = new byte[1 << random.nextInt(16)];
                Arrays.fill(same, length == 0 ? 0 : sound[at]);
                yield spliced(sound, at, at, same);
            }
            default -> within(sound, 0, sound.length, random);
        };
    }

    /** Changes one place in that range. Counts and lengths mostly come first, so it favours the start. */
    public static byte[] within(byte[] sound, int from, int to, Random random) {
        byte[] bytes = sound.clone();
        if (from < to) {
            int at = from + random.nextInt(random.nextInt(3) == 0 ? Math.min(to - from, 24) : to - from);
            byte[] patch = switch (random.nextInt(4)) {
                case 0 -> new byte[] {(byte) (bytes[at] ^ 1 << random.nextInt(8))};
                case 1 -> new byte[] {(byte) (bytes[at] + random.nextInt(-4, 5))};
                default -> patch(sound, random);
            };
            System.arraycopy(patch, 0, bytes, at, Math.min(patch.length, to - at));
        }
        return bytes;
    }

    /** Changes the body of one of the object's envelopes, and makes all their checksums match again. */
    public static byte[] behindChecksums(byte[] sound, Random random) throws IOException {
        List<Sealed> envelopes = envelopesIn(sound);
        Sealed chosen = Fuzz.any(envelopes, random);
        int body = chosen.start + Envelope.HEADER_BYTES;
        if (envelopes.size() == 1 && Envelope.isIntact(sound)) {
            byte[] bytes =
                    spliced(sound, body, chosen.end, ofBody(Arrays.copyOfRange(sound, body, chosen.end), random));
            reseal(bytes, new Sealed(0, bytes.length - Integer.BYTES));
            return bytes;
        }
        byte[] bytes = within(sound, body, chosen.end, random);
        envelopes.forEach(envelope -> reseal(bytes, envelope));
        return bytes;
    }

    /** Near a power of two, of either sign. */
    public static long number(Random random) {
        long near = (1L << random.nextInt(random.nextInt(4) == 0 ? 64 : 32)) + random.nextInt(-2, 2);
        return random.nextInt(5) == 0 ? -near : near;
    }

    public static byte[] varint(long number) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        long rest = number;
        for (; (rest >>> 7) != 0; rest >>>= 7) {
            out.write((int) rest | 0x80);
        }
        out.write((int) rest);
        return out.toByteArray();
    }

    /** A body that ends in zstd is mostly changed inside that. */
    private static byte[] ofBody(byte[] body, Random random) throws IOException {
        int frame = IntStream.rangeClosed(0, body.length - Integer.BYTES)
                .filter(at -> littleEndian(body).getInt(at) == ZSTD_MAGIC)
                .findFirst()
                .orElse(-1);
        if (frame < 0 || random.nextInt(5) == 0) {
            return of(body, random);
        }
        try (InputStream plain = new ZstdInputStream(new ByteArrayInputStream(body, frame, body.length - frame))) {
            return spliced(body, frame, body.length, Zstd.compress(of(plain.readAllBytes(), random), 1));
        }
    }

    private static byte[] patch(byte[] sound, Random random) {
        byte[] patch = new byte[1 + random.nextInt(1 << random.nextInt(5))];
        switch (random.nextInt(5)) {
            case 0 -> random.nextBytes(patch);
            case 1 -> Arrays.fill(patch, (byte) -random.nextInt(2));
            case 2 -> patch = varint(number(random));
            case 3 ->
                patch = littleEndian(new byte[Integer.BYTES])
                        .putInt((int) number(random))
                        .array();
            default -> {
                int from = random.nextInt(sound.length + 1);
                patch = Arrays.copyOfRange(sound, from, from + patch.length);
            }
        }
        return patch;
    }

    /** An inner one comes before the one around it. */
    private static List<Sealed> envelopesIn(byte[] bytes) {
        List<Sealed> found = new ArrayList<>();
        ByteBuffer numbers = littleEndian(bytes);
        for (int start = 0; start < bytes.length - 1; start++) {
            if (bytes[start] == 'T' && bytes[start + 1] == 'M') {
                CRC32C crc = new CRC32C();
                for (int end = start + 1; end <= bytes.length - Integer.BYTES; end++) {
                    crc.update(bytes[end - 1]);
                    if (numbers.getInt(end) == (int) crc.getValue()) {
                        found.add(0, new Sealed(start, end));
                        break;
                    }
                }
            }
        }
        return found;
    }

    private static void reseal(byte[] bytes, Sealed envelope) {
        littleEndian(bytes)
                .putInt(envelope.end, Envelope.checksum(bytes, envelope.start, envelope.end - envelope.start));
    }

    private static byte[] spliced(byte[] bytes, int from, int to, byte[] instead) {
        return ByteBuffer.allocate(bytes.length - (to - from) + instead.length)
                .put(bytes, 0, from)
                .put(instead)
                .put(bytes, to, bytes.length - to)
                .array();
    }

    private static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}

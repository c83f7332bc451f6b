package io.tidemark.node;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStream;
import io.tidemark.core.Envelope;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Searches every file of a folder store, hidden or not. It looks into whatever decompresses, and tries every key of the log on every slot. */
record StoreAudit(TestCluster cluster, List<String> values) {
    private static final String ZSTD_MAGIC = text(HexFormat.of().parseHex("28b52ffd"));
    private static final Pattern SLOT = Pattern.compile("-slot-([0-9]+)");
    private static final Pattern KEY = Pattern.compile(" ([0-9a-f]{64})\n");
    private static final String AVRO_MAGIC = "Obj\1";
    private static final int AVRO_MARKER_BYTES = 16;
    private static final int MOST_AVRO_HEADER_BYTES = 8;

    List<String> holders() {
        return cluster.objects(".*").stream()
                .filter(this::holdsAValue)
                .map(file -> cluster.store().relativize(file).toString())
                .toList();
    }

    private boolean holdsAValue(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            return holdsAValue(bytes) || inSlot(file, bytes) || inCheckpoint(bytes);
        } catch (IOException justDeleted) {
            return false;
        }
    }

    private boolean holdsAValue(byte[] bytes) {
        String text = text(bytes);
        return values.stream().anyMatch(text::contains) || inZstdFrame(bytes, text) || inAvroBlock(bytes, text);
    }

    private boolean inSlot(Path file, byte[] bytes) {
        Matcher slot = SLOT.matcher(file.toString());
        return slot.find()
                && cluster.objects(".*fence.*").stream()
                        .anyMatch(fence -> holdsAValue(decrypted(bytes, Long.parseLong(slot.group(1)), fence)));
    }

    /** Or in one of its parts or pages. */
    private boolean inCheckpoint(byte[] bytes) {
        return text(bytes).startsWith("TMEN")
                && cluster.objects(".*/keys/.*").stream()
                        .flatMap(keys -> KEY.matcher(text(bytesOf(keys))).results())
                        .anyMatch(key -> holdsAValue(decrypted(
                                Arrays.copyOfRange(bytes, Envelope.HEADER_BYTES + 16, bytes.length),
                                HexFormat.of().parseHex(key.group(1)),
                                Arrays.copyOfRange(bytes, Envelope.HEADER_BYTES, Envelope.HEADER_BYTES + 16))));
    }

    private static byte[] decrypted(byte[] bytes, long slot, Path fence) {
        byte[] stored = bytesOf(fence);
        return stored.length < Envelope.HEADER_BYTES + 32
                ? new byte[0]
                : decrypted(
                        Arrays.copyOfRange(bytes, Envelope.HEADER_BYTES, bytes.length),
                        Arrays.copyOfRange(stored, Envelope.HEADER_BYTES, Envelope.HEADER_BYTES + 32),
                        ByteBuffer.allocate(16).putLong(slot).array());
    }

    private static byte[] decrypted(byte[] bytes, byte[] key, byte[] counter) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.DECRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(counter));
            return cipher.doFinal(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] bytesOf(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException justDeleted) {
            return new byte[0];
        }
    }

    private boolean inZstdFrame(byte[] bytes, String text) {
        for (int at = text.indexOf(ZSTD_MAGIC); at >= 0; at = text.indexOf(ZSTD_MAGIC, at + 1)) {
            try (var frame = new ZstdInputStream(
                    new ByteArrayInputStream(bytes, at, (int) Zstd.findFrameCompressedSize(bytes, at)))) {
                if (holdsAValue(frame.readAllBytes())) {
                    return true;
                }
            } catch (ZstdException | IOException notAFrame) {
                // Those four bytes were there by chance.
            }
        }
        return false;
    }

    /** Each block follows the marker that also ends the file, and two numbers. */
    private boolean inAvroBlock(byte[] bytes, String text) {
        if (!text.startsWith(AVRO_MAGIC)) {
            return false;
        }
        String marker = text.substring(text.length() - AVRO_MARKER_BYTES);
        for (int at = text.indexOf(marker); at >= 0; at = text.indexOf(marker, at + 1)) {
            for (int skipped = 2; skipped < MOST_AVRO_HEADER_BYTES; skipped++) {
                int start = Math.min(bytes.length, at + AVRO_MARKER_BYTES + skipped);
                try (Inflater inflater = new Inflater(true);
                        var block = new InflaterInputStream(
                                new ByteArrayInputStream(bytes, start, bytes.length - start), inflater)) {
                    if (holdsAValue(block.readAllBytes())) {
                        return true;
                    }
                } catch (IOException notABlock) {
                    // The numbers have another length.
                }
            }
        }
        return false;
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}

package io.tidemark.timeline.log;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The cipher of a log's objects. It serves only erasure, since the keys lie in the same store. */
public final class Aes {
    public static final int COUNTER_BYTES = 16;

    private Aes() {}

    /** Encrypts or decrypts, which in counter mode is the same. */
    public static byte[] toggle(SecretKeySpec key, byte[] counter, ByteBuffer input) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
            ByteBuffer output = ByteBuffer.allocate(input.remaining());
            cipher.doFinal(input, output);
            return output.array();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has AES", e);
        }
    }
}

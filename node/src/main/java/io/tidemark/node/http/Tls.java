package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Makes TLS contexts from PKCS12 files. */
public final class Tls {
    private interface Setup {
        void apply(SSLContext context, KeyStore store) throws GeneralSecurityException;
    }

    private Tls() {}

    public static SSLContext serving(Path keyStore, char[] password) {
        return load(keyStore, password, (context, store) -> {
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(store, password);
            context.init(keys.getKeyManagers(), null, null);
        });
    }

    public static SSLContext trusting(Path trustStore, char[] password) {
        return load(trustStore, password, (context, store) -> {
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            context.init(null, trust.getTrustManagers(), null);
        });
    }

    private static SSLContext load(Path file, char[] password, Setup setup) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            setup.apply(context, KeyStore.getInstance(file.toFile(), password));
            return context;
        } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
            throw ErrorCode.INVALID.error("Cannot load the key store " + file + ": " + e.getMessage(), e);
        }
    }
}

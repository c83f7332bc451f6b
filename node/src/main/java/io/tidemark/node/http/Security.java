package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** What protects a node's calls, both those that it takes and those that it makes. */
public record Security(Optional<String> token, Optional<SSLContext> tls) {
    public static final Security NONE = new Security(Optional.empty(), Optional.empty());

    /** Reads PKCS12 files. With no trust store, other nodes' certificates must be ones that the JDK trusts. */
    public static SSLContext loadTls(Path keyStore, Optional<Path> trustStore, char[] password) {
        Path reading = keyStore;
        try {
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(KeyStore.getInstance(keyStore.toFile(), password), password);
            TrustManager[] trusted = null;
            if (trustStore.isPresent()) {
                reading = trustStore.get();
                TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
                trust.init(KeyStore.getInstance(reading.toFile(), password));
                trusted = trust.getTrustManagers();
            }
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), trusted, null);
            return context;
        } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
            throw ErrorCode.INVALID.error("Cannot load the key store " + reading + ": " + e.getMessage(), e);
        }
    }

    @Override
    public String toString() {
        return "Security[token=" + token.isPresent() + ", tls=" + tls.isPresent() + "]";
    }
}

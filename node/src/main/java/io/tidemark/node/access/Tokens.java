package io.tidemark.node.access;

import io.tidemark.core.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The tokens that a node accepts: the cluster's own, of which it sends the first to other nodes, and its users'. */
public final class Tokens {
    private final Supplier<List<String>> cluster;
    private final Supplier<List<Grant>> users;
    private volatile String own;

    private Tokens(Supplier<List<String>> cluster, Supplier<List<Grant>> users) {
        this.cluster = cluster;
        this.users = users;
        this.own = cluster.get().stream()
                .findFirst()
                .orElseThrow(() -> ErrorCode.INVALID.error("Invalid token: the token file is empty"));
    }

    public static Tokens of(String clusterToken) {
        try {
            List<String> only = List.of(Grant.checked(clusterToken.strip()));
            return new Tokens(() -> only, List::of);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID.error("Invalid token: " + e.getMessage(), e);
        }
    }

    public static Tokens from(Path tokenFile, LongSupplier nanoTime) {
        return new Tokens(new TokenFile<>(tokenFile, Grant::checked, nanoTime), List::of);
    }

    public Tokens withUsers(Path accessFile, LongSupplier nanoTime) {
        return new Tokens(cluster, new TokenFile<>(accessFile, Grant::parse, nanoTime));
    }

    /** What this node sends. While its file is empty that is the last one it saw, which other nodes may still accept. */
    public String own() {
        cluster.get().stream().findFirst().ifPresent(first -> own = first);
        return own;
    }

    /** A token that is listed twice gets the lesser access, and the tables of both lines only. */
    public Optional<Principal> identify(String token) {
        String digest = Grant.digestOf(token);
        if (cluster.get().stream().map(Grant::digestOf).anyMatch(digest::equals)) {
            return Optional.of(Principal.CLUSTER);
        }
        return users.get().stream()
                .filter(grant -> grant.digest().equals(digest))
                .map(Grant::principal)
                .reduce(Principal::lesser);
    }
}

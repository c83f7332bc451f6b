package io.tidemark.engine.cluster.identity;

import io.tidemark.core.Scheduler;
import java.nio.charset.StandardCharsets;

/**
 * The called end of an introduction. A caller whose proof is in this node's store gets a pass, which lasts as long as this
 * process and goes with each of its calls.
 *
 * <pre>
 * ""    gets ""                  asks whether anyone is there, so that a dead server's address costs no put
 * proof gets proof " " pass      or "" if the caller's proof is not in this store
 * </pre>
 */
public final class PeerAuthenticator {
    private final Proofs proofs;
    private final String url;
    private final String pass;

    /** @param url where other nodes reach this one */
    public PeerAuthenticator(Proofs proofs, String url, Scheduler scheduler) {
        this.url = url;
        this.proofs = proofs;
        this.pass = scheduler.uniqueName();
    }

    public byte[] answer(byte[] introduction) {
        String proof = new String(introduction, StandardCharsets.UTF_8);
        boolean welcome = !proof.isEmpty() && proofs.has(proof);
        return (welcome ? proofs.recent() + " " + pass : "").getBytes(StandardCharsets.UTF_8);
    }

    /** False for the pass of an earlier process at this address. */
    public boolean admits(String shown) {
        return shown.equals(pass);
    }

    /** Only here will one of the {@link Vouchers} do, since such a call changes nothing. */
    public boolean admitsToPieces(String shown) {
        return admits(shown) || proofs.vouchers().isGoodAt(url, shown);
    }
}

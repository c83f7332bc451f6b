package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.follow.WayToSource;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a followed table from a sequencer that cannot reach its source to a server that can. See {@link WayToSource}. */
record SourceHandOver(Host host, Term term, Timeline timeline) implements WayToSource.OtherServers {
    private static final Logger LOG = LoggerFactory.getLogger(SourceHandOver.class);
    private static final int SERVERS_ASKED = 3;
    private static final Duration LONGEST_LOOK = WayToSource.PATIENCE.dividedBy(2);
    private static final Duration LONGEST_TAKEOVER = Duration.ofSeconds(3);

    @Override
    public Optional<String> findOneThatReaches(SourceName source) {
        if (term.state().header().level() < Message.TrySource.FEATURE_LEVEL) {
            return Optional.empty();
        }
        List<String> others = new ArrayList<>(host.otherServers());
        Collections.shuffle(others, term.scheduler().random());
        return host.firstThatAgrees(
                others.stream().limit(SERVERS_ASKED).toList(), new Message.TrySource(source), WayToSource.PATIENCE);
    }

    @Override
    public boolean handOverTo(String url, SourceName source) {
        TableState state = term.state();
        Message offer = new Message.TakeFollowed(state.id(), state.leader().epoch(), source);
        if (!host.agrees(url, offer, WayToSource.PATIENCE.plus(LONGEST_TAKEOVER))) {
            return false;
        }
        LOG.warn("This server cannot reach {}, so table {} has gone to {}, which can", source, state.name(), url);
        term.sequencer().close();
        timeline.fresh();
        return true;
    }

    /** The reply to {@link Message.TrySource}. */
    static boolean reaches(Host host, SourceName source) {
        Scheduler scheduler = host.node().scheduler();
        CompletableFuture<SourceHead> look =
                scheduler.fork(() -> host.node().sources().look(source));
        return scheduler.awaitDone(look, LONGEST_LOOK)
                && look.state() == Future.State.SUCCESS
                && host.candidacy().stands();
    }

    /** The reply to {@link Message.TakeFollowed}. A late copy finds that term ended, and does nothing. */
    static boolean take(Host host, HostedTables tables, Message.TakeFollowed offer) {
        if (!reaches(host, offer.source())) {
            return false;
        }
        HostedTable table = tables.hosted(offer.tableId());
        CompletableFuture<Boolean> ownTerm = table.takeovers().nextTerm();
        if (table.timeline().fresh().state().leader().epoch() != offer.epoch()) {
            return false;
        }
        table.takeovers().relieve(offer.epoch());
        table.wakeRequest().callHere();
        return host.node().scheduler().awaitDone(ownTerm, LONGEST_TAKEOVER);
    }
}

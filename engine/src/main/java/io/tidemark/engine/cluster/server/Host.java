package io.tidemark.engine.cluster.server;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.panel.PanelService;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.index.KeptEntries;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.format.tail.KeptHashes;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.WakeSchedule;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What all the tables on one server share. */
record Host(
        NodeContext node,
        String url,
        ImportPolicy imports,

        KeptHashes hashes,
        KeptEntries entries,
        WritesInFlight writes,
        TaskBoard board,
        Lifetime lifetime,
        RoundQueues rounds,
        Candidacy candidacy,
        Placement placement,
        LiveNameSync liveNames,
        FileRoom fileRoom,
        LogMemory memory,
        PanelService panel,
        Migrations migrations) {
    WakeSchedule wakeSchedule() {
        return new WakeSchedule(node.store());
    }

    List<String> otherServers() {
        // The directory may be in the very store that fails.
        List<String> live = placement.membership().liveServers();
        return (live.size() > 1 ? live : new ServerDirectory(node.store()).urls())
                .stream().filter(other -> !other.equals(url)).toList();
    }

    /** False too if that server does not answer. */
    boolean agrees(String server, Message message, Duration timeout) {
        try {
            return message.send(node.transport(), server, timeout, Boolean.class);
        } catch (TidemarkException away) {
            return false;
        }
    }

    /** Asks them all at once. */
    Optional<String> firstThatAgrees(List<String> servers, Message question, Duration timeout) {
        return node
                .scheduler()
                .map(
                        servers,
                        servers.size(),
                        server -> Optional.of(server).filter(_ -> agrees(server, question, timeout)))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    TableLog logOf(String tableId) {
        return new TableLog(node.store(), tableId, placement.membership().readableLevel(), memory);
    }
}

package io.tidemark.engine.cluster.server;

import io.tidemark.engine.FileRoom;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.panel.PanelService;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.index.KeptEntries;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.format.tail.KeptHashes;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.WakeSchedule;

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

    TableLog logOf(String tableId) {
        return new TableLog(node.store(), tableId, placement.membership().readableLevel(), memory);
    }
}

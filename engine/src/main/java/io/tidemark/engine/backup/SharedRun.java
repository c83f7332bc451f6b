package io.tidemark.engine.backup;

import io.tidemark.store.BackupPlace;
import io.tidemark.store.BackupTrail;

/** What the copies of all tables share during one run. */
record SharedRun(String id, Copier copier, BackupPlace place, BackupTrail trail, Notes notes) {}

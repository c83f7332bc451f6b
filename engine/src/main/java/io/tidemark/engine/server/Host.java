package io.tidemark.engine.server;

import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.store.ImportPolicy;

/** What all the tables on one server share. */
record Host(NodeContext node, String url, ImportPolicy imports, TaskBoard board, Lifetime lifetime) {}

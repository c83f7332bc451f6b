/** Names every task and request for the encoding. It lies on top of the engine, and nothing uses it. */
package io.tidemark.engine.wire;

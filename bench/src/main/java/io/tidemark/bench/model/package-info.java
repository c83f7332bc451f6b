/** Works out right answers from the seed and the acknowledged commits. It shares no logic with the engine. */
package io.tidemark.bench.model;

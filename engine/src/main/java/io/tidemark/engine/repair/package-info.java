/** Accepts data files again after they were restored or touched, and gives up those that are lost. */
package io.tidemark.engine.repair;

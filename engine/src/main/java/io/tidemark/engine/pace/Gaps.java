package io.tidemark.engine.pace;

/** Whether tasks work only in the gaps between writes, and what that leaves of their harm. */
public enum Gaps {
    /** They work all the time. */
    NONE,
    /** An object store is slow for a while after a load, as when it collects garbage. */
    WITH_AFTERMATH,
    /** A folder is as quick as ever once the tasks have stopped. */
    CLEAN
}

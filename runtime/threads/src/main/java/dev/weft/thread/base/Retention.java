package dev.weft.thread.base;

/** How long an idle body must stay in the heap, because it has something that a load would not bring back. Shortest first. */
public enum Retention {
    NOT_AT_ALL,

    /** It has transient data, which may be only a cache, or a task that may yet run. A node whose heap filled would end, and lose that too. */
    WHILE_THERE_IS_ROOM,

    ALWAYS
}

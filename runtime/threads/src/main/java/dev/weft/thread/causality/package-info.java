/**
 * Lets a thread go on before its writes are on disk. Each write is a <em>record</em> in its shard's log. Threads and
 * objects carry the unsaved records that they have seen as their <em>dependencies</em>.
 *
 * <p>{@link dev.weft.thread.causality.Causality} passes dependencies on, and decides when a thread must wait for them.
 * {@link dev.weft.thread.causality.SaveTracker} keeps those waits. See {@code docs/internals/saves.md}.
 */
package dev.weft.thread.causality;

/**
 * Keeps track of the unsaved records that threads and objects carry. A <em>record</em> is a change to one key, and its
 * <em>home</em> is the log that stamped it. Any other log may store it as a <em>guest</em>. It is <em>saved</em> once some
 * log has saved it, and <em>open</em> until this node knows that.
 *
 * <p>{@link dev.weft.thread.records.RecordSets} is the way in. The package knows nothing of threads or objects. See
 * {@code docs/internals/saves.md}.
 */
package dev.weft.thread.records;

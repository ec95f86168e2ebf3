/**
 * Changes to an object's state: the form in which they are stored ({@link dev.weft.thread.change.StoredValue}), and the
 * unsaved changes of running code ({@link dev.weft.thread.change.ChangeLog}).
 */
package dev.weft.thread.change;

/**
 * Records of changes to an object's state: the saved versions that may yet be undone
 * ({@link dev.weft.thread.change.History}), and the unsaved changes of running code
 * ({@link dev.weft.thread.change.ChangeLog}).
 */
package dev.weft.thread.change;

/**
 * Edits the call chain of a living thread, so that it no longer needs a node; see {@code docs/internals/edits.md}. {@link
 * dev.weft.thread.edit.HeadPins} keeps the head where it is, and {@link dev.weft.thread.edit.ChainEdits} takes a change to every member.
 */
package dev.weft.thread.edit;

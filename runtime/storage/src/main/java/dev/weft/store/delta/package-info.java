/**
 * The difference between two byte strings, and large values as pieces that such a difference leaves shared. Start at
 * {@link dev.weft.store.delta.Delta}.
 */
package dev.weft.store.delta;

/**
 * Saves a large state by appending what has changed, which the write barrier reports. Start at {@link dev.weft.values.patch.LargeState}.
 * The argument is in {@code docs/internals/patches.md}.
 */
package dev.weft.values.patch;

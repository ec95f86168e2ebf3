/**
 * Seeded cases of holders, their tasks, calls without the monitor and escapes, on real objects in a real cluster. {@link
 * dev.weft.tests.seeded.Rule} says which states may be left, from the documented rule alone.
 */
package dev.weft.tests.seeded;

/** Runs the real runtime inside a unit test's JVM, as one node with no network and no disk. */
@NullMarked
package dev.weft.inprocess;

import org.jspecify.annotations.NullMarked;

/**
 * Facts about Java threads that hold for the whole process, whether or not it is in a cluster: stack depth, park
 * permits, running class initialisers, the write barrier, and what an {@code OutOfMemoryError} does.
 */
package dev.weft.thread.jvm;

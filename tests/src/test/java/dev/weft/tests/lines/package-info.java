/** Log lines and counters in shared objects. */
package dev.weft.tests.lines;

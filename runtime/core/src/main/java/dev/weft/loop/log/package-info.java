/** Logging for code that holds the loop lock. */
package dev.weft.loop.log;

/**
 * Answers the questions of {@code weft} commands and the console about threads and monitors on this member.
 */
package dev.weft.thread.tools;

/**
 * Counts and times what this member does, for the tools. Only the reports of queueing affect the runtime: origins slow
 * their starts by them.
 */
package dev.weft.thread.metrics;

/** Durable timers, the load hook and retries. */
package dev.weft.tests.timers;

/**
 * A process's clock, timers and scheduler. Protocols see only {@link dev.weft.loop.Loop}. The real one is {@link
 * dev.weft.loop.CarrierLoop}, which says what a batch is; {@code Scheduler} says which carrier runs what, and {@code
 * Watchdog} what happens to a thread that keeps its carrier.
 */
package dev.weft.loop;

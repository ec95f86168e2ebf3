/**
 * The open-loop load generator, which runs in client processes. A {@link dev.weft.bench.load.Driver} starts plans; in
 * {@code peak}, its {@link dev.weft.bench.load.Dispatcher} answers and cancels them from a second process. Neither
 * knows the system under test but through {@link dev.weft.bench.load.Planner} and {@link dev.weft.bench.load.Desk}.
 *
 * <p>All times are {@link System#nanoTime()}, which on Linux is one clock for all processes of a machine.
 */
package dev.weft.bench.load;

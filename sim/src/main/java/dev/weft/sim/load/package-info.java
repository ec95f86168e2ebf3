/** The simulated application: random plans of locks, calls, waits and writes, and the code that runs them. */
package dev.weft.sim.load;

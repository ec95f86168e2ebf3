/** The deterministic simulation. Start at {@link dev.weft.sim.Simulation}; the manual is docs/internals/simulation.md. */
package dev.weft.sim;

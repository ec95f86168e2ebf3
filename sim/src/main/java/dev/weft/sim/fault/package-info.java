/** The faults, when they strike, and the record of them that the invariants consult. */
package dev.weft.sim.fault;

/** The invariants, one to a class. Each says which promise it holds. */
package dev.weft.sim.check;

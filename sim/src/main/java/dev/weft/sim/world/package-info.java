/** Fake time, processes, machines, wires and disks. Nothing here knows of Weft's protocols. */
package dev.weft.sim.world;

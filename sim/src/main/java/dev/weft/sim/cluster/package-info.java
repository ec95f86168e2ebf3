/** The product's controllers, nodes and clients, assembled on the fake world, and a stand-in for Ratis. */
package dev.weft.sim.cluster;

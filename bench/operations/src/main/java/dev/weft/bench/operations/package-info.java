/** {@code bin/bench-operations}: starts clusters and clients, gives the clients orders, and watches from outside. */
package dev.weft.bench.operations;

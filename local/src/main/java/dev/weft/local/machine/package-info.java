/** Keeps the processes of one of a cluster's machines running. */
package dev.weft.local.machine;

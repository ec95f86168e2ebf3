/**
 * Runs the same programs in one plain JVM and on a cluster, and requires the same outcomes. Each program runs three
 * times on the same objects; the cluster loses a node before the second round, and restarts before the third.
 */
package dev.weft.tests.differential;

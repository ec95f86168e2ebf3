/** Cancels, deadlines and children on a cluster. */
package dev.weft.tests.cancels;

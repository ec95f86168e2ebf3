/** The processes that drive and watch a cluster during a check, whoever injects the faults. */
package dev.weft.check.run;

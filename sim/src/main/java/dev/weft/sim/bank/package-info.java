/** Transfers among accounts, in transactions, and the audits that judge them. They run beside the ordinary load. */
package dev.weft.sim.bank;

/** The record of a check: what each client sent and got back, and which faults were injected when. */
package dev.weft.check.record;

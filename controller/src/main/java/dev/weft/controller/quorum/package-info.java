/**
 * How the controllers find each other and come to hold votes in one replicated log, without ever trusting a vote or a
 * log that was read from a disk. {@link dev.weft.controller.quorum.InstanceLifecycle} has the states.
 */
package dev.weft.controller.quorum;

/** Tests of a user's own JVM with Weft's agent: the ways to start one, and its sessions. */
package dev.weft.tests.embedded;

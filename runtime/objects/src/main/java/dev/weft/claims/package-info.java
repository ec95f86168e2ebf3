/**
 * The runtime's own shared class, which remembers each call that was started over HTTP. Every member has it, whatever
 * the application's jars hold.
 */
package dev.weft.claims;

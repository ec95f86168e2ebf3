/** The {@code -javaagent} that lets a user's own JVM be a client of a cluster. */
package dev.weft.agent;

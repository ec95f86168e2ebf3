/** Where the time of calls goes on one member: by method since it joined, and in more detail for the last minutes. */
package dev.weft.latency;

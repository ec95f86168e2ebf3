/** A bare program that sends only the messages of {@code peak}, to show what the network and the disks alone cost. */
package dev.weft.bench.floor;

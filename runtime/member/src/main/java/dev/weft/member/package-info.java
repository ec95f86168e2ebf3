/** Puts the layers together into a running node or client, on real sockets, a real disk and the real clock. */
package dev.weft.member;

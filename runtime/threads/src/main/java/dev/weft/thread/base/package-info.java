/**
 * What nearly every part needs: who this member is and how it reaches the others
 * ({@link dev.weft.thread.base.LocalMember}), the time limits, and a way to visit many threads without keeping the loop
 * lock for long.
 */
package dev.weft.thread.base;

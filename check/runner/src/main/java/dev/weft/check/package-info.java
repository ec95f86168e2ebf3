/** The {@code weft check} command. */
package dev.weft.check;

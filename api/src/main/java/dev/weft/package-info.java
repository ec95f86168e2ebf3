/** The names that applications use. Start at {@link dev.weft.Weft}. */
package dev.weft;

/** The names that woven code uses, and how it boxes values. Start at {@link dev.weft.weave.code.Names}. */
package dev.weft.weave.code;

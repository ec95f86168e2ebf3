/**
 * One method's bytecode in a form that is easy to ask about, and the names that woven code uses. Start at
 * {@link dev.weft.weave.code.Listing}, and then {@link dev.weft.weave.code.Operands}.
 */
package dev.weft.weave.code;

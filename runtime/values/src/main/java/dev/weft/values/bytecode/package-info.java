/**
 * Answers questions about an application's classes that only their code can: what a constructor does with a field,
 * whether a class keeps hash codes, and which constants it compares with {@code ==}. It runs none of that code. Start
 * at {@link dev.weft.values.bytecode.ClassFiles}.
 */
package dev.weft.values.bytecode;

/**
 * Questions about code whose answers decide what is woven, such as what a JDK method may change and where a method must
 * poll. Nothing here writes code, and each class answers one question. Start at
 * {@link dev.weft.weave.analysis.JdkEffects}.
 */
package dev.weft.weave.analysis;

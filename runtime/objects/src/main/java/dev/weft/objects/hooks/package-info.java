/**
 * What woven code calls. The weaver finds these methods by their names. Start at {@link dev.weft.objects.hooks.CallHooks};
 * {@link dev.weft.objects.hooks.Substitutes} stands in for methods of the JDK.
 *
 * <p>The common path of each hook is small enough for the JIT to inline. Those that throw {@code Throwable} pass on whatever
 * application code threw.
 */
package dev.weft.objects.hooks;

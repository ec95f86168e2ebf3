/**
 * What woven code calls. The weaver finds these methods by their names. Start at {@link dev.weft.objects.hooks.Hooks};
 * {@link dev.weft.objects.hooks.Substitutes} stands in for methods of the JDK.
 */
package dev.weft.objects.hooks;

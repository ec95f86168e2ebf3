/**
 * The write barrier, which hears of each change to any object. It refuses a change to an object's state from outside,
 * and tells frames what they have changed. Start at {@link dev.weft.objects.barrier.Stores}, and then
 * {@link dev.weft.objects.barrier.Parts}.
 */
package dev.weft.objects.barrier;

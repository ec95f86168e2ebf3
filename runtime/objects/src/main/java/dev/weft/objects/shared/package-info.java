/**
 * What a shared class and its instances are in this process: which object an instance stands for, and what can be asked
 * of it. Start at {@link dev.weft.objects.shared.Identity}, and then {@link dev.weft.objects.shared.SharedType}.
 */
package dev.weft.objects.shared;

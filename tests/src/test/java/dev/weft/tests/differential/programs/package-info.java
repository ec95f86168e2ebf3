/**
 * Ordinary Java, as a user would write it. Each public static method is a program whose result does not depend on
 * timing. Much of it is what a linter warns of, on purpose.
 */
package dev.weft.tests.differential.programs;

/** Superclasses whose protected methods a program must reach from another package. */
package dev.weft.tests.differential.programs.base;

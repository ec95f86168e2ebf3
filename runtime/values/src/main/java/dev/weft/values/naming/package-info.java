/**
 * Gives each class a name that outlasts edits of the application, and finds the class again by it. Lambdas and
 * anonymous classes are found by their code, since the compiler renumbers them. Start at
 * {@link dev.weft.values.naming.AppClasses}.
 */
package dev.weft.values.naming;

/** {@code Weft.atomically} and {@code @Atomic}, on real clusters. */
package dev.weft.tests.transactions;

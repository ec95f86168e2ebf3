/** The two client programs of {@code weft bench}. They join the load generator to the Kestrel example. */
package dev.weft.bench.kestrel;

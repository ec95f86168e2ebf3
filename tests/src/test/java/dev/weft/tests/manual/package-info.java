/** The manual's code, word for word, and tests that run it. {@code ManualTextTest} keeps the two the same. */
package dev.weft.tests.manual;

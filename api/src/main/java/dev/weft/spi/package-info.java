/** What stands behind the API: the interface that the runtime implements, and the backend for one plain JVM. */
package dev.weft.spi;

/** What the JDK lacks for folders and processes on Linux. */
package dev.weft.local.os;

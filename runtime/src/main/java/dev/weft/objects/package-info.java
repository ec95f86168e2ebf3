/** Shared objects as application code meets them: handles, calls, and the public API, on top of logical threads. */
package dev.weft.objects;

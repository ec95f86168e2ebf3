/** Numbers and strings as bytes, for messages, records and values alike. */
package dev.weft.wire;

/** The names that every layer shares: of objects, threads, records and addresses. */
package dev.weft.model;

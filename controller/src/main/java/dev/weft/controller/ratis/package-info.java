/** The replicated log on Apache Ratis: the only package that knows Ratis. */
package dev.weft.controller.ratis;

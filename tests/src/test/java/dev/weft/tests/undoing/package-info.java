/** Tests that an undoing leaves nobody with a part that is no longer the state's. */
package dev.weft.tests.undoing;

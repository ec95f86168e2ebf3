/** What the model's processes store and send. */
package dev.weft.models.keep.data;

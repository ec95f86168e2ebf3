# A refused drain retired a node

A model's test found it (`keeper/03`).

**How it showed.** `weft drain node-3 nod-2` exited with 1 for the unknown name, and node-3 was emptied all the same.

**Cause.** The command marked the nodes one by one, and took the marks back only for a lack of room.

**Fix.** It takes them back after any refusal.

**Test.** `ResizeTest`.

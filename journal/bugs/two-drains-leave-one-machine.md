# Two drains at once put every copy on one machine

Find `tools5/06`. A model's test found it.

**How it showed.** Two machines of three were drained at the same moment. Both commands exited with 0, and the third machine had every copy.

**Cause.** Each command checked the rules, and then marked its nodes. Neither saw the other's marks.

**Fix.** A command checks again after its marks, so the later one sees all. If that refuses, it takes back the marks that were not there before, and fails.

**Test.** `RivalDrainsTest`.

**Not tried.** A check where the controllers apply the command would need all of its nodes in one command, which is a new format.

**Limits.** A command that is killed between its marks and its second check leaves its nodes draining, without having said that they can be stopped.

**Cost.** Both of two rival drains may be refused. A drain asks for the view once more, and once for each node.

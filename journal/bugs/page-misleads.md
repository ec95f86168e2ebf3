# The page cut off, reordered and confused what it showed

A model's test found these. `WebPageAccuracyTest` has a test for each.

| how it showed | cause | fix |
| --- | --- | --- |
| a cut ID read as another; long keys looked alike | each cell was clipped | lines of IDs are whole, and names wrap |
| a queue's button listed other threads, by age | it only ran a search | the page keeps those at that lock, in its order. It asks for all that the search finds |
| a map's numeric keys moved | the JSON was parsed and written again | `json.js` keeps names and numbers as text, and needs no `JSON.rawJSON` |
| a list of large objects ended with no notice | only the button told of more | a line says so |
| keys that differ in spaces looked alike; some could not be entered | HTML folds spaces, and an input has one line | such a key is shown and taken in quotes |
| a saved state did not fade | it was not among the parts that do | it is |
| a call on one node was under its caller too | the handle's line was dropped only for a call to another node | `StackSections` drops it at each entry |

# The console's page misled (fixed)

| how it showed | cause | fix |
| --- | --- | --- |
| "ready" while the console was frozen; "1 of 3" with no controller | an answer stood until another came | each answer goes stale by the clock (`feed.js`) |
| the highlight, title, stack and outcome were of different threads | each changed when its own answer came | all change at the click, and an answer to an earlier question is dropped |
| a double click interrupted twice | the answer came between the clicks, and freed the button | the second click is ignored, and a later one asks |
| a queued frame was on its caller's node | only the caller's stack has the method's line until it runs | the caller sends that line apart, and it goes to the callee's step |
| a redraw cleared the selection and the focus | tables were replaced | rows have keys, and only differences are applied (`dom.js`) |

Pausing the redraws while text is selected would have been simpler, but shows old data as new. A framework would have added a build step for 40 lines.

**Tests.** `WebPageTest`, in Chromium. It holds answers back inside the page, so that its races go the same way each time.

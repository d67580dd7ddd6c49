# The status page lost a click when it moved

**Found by** `TestTheStatusPageTellsNamesApartByTheirWhiteSpace`, once, on an overloaded machine. It clicked a segment, and nothing opened.

**Cause.** The "Not live" banner comes when the view is 3.5 s old, and pushes the rows down by 36 pixels. A click was then lost in two ways.
The page could be drawn between the press and the release, which loses a user's click too. And the tests measured a link, clicked there later, and never checked what they hit.
Both were reproduced by forcing the banner at that moment. Which of them that run met is not known.

**Fix.** The page is not drawn during a press, for 1 s at most. The tests' `click` stops a click that misses, and aims again until one reaches its element.

**Test.** `TestTheStatusPageKeepsStillDuringAClick`, which owns the page's clocks.

**Limit.** The page can still move just before a press.

# A repeated push was refused after a quiet day

**Found by** an independent, model-run test of hybrid tables. Only its script's name was kept, so the case is rebuilt from that. a98e576 does not have it.

**How it showed.** The stream was quiet at the weekend. Monday was pushed, and then the stream committed, which showed the hole. The same day, pushed again with other content or under another name, got 409 and was asked for `whole_from`.

**Cause.** Each segment that came to the history was judged as new rows, and [a quiet day looks like an outage](quiet-weekend-refuses-mondays-push.md).

**Fix.** A segment that replaces one of the same partition, range and `rows` is not judged against holes. Accepted or refused, answers lack the same number of rows. The checks of what the live half gives up still count it.

**What stays.** A push with another count is judged as before, and so is one whose earlier segment went in a change of its own.

**Test.** `TestAPushMayBeRepeatedAfterAQuietDay`.

**Cost.** After [an outage that showed only at a commit](outage-is-read-from-the-live-half.md), such a repeat no longer draws the refusal that would have told its writer.

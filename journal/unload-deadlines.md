# An unload has a deadline

**The problem.** A leave to unload lasts 2 s. The sidecar checked it and sent the order, which could then wait in the engine for any time. Only the engine can check after that wait.

| Option | Result |
| --- | --- |
| Send the time left | It starts when the engine reads it, which is after the wait. |
| Send a date | The engine may be on another machine, and no promise may rest on dates. |
| Have the engine call the sidecar | The sidecar needs a port for it, and each engine a client. Its answer can wait too. |
| Let a fence lapse 2 s after it was read | The leave began earlier, and a late request for the fence would renew it. |
| The engine gives its clock with the fence, and the order has a deadline by that clock | Chosen. Every delay makes the deadline earlier. It takes two lines of an engine. |

A refusal as late names the fence that the order brought. So no copy of that order has passed, and none can now. The replica therefore still counts, which matters when it has become the last.

The deadline also bounds the harm of workers that keep separate fences. A late unload must pass one of them after the segment has moved back and its other copy has gone. That takes a grace period, and the deadline comes within 2 s.
An unload that makes way for a copy in the same engine needs no leave, and its deadline is a minute.

## Engines with no clock

They follow the last release's manual, and must keep working. To refuse their unloads would fill their disks. The sidecar instead renews the leave while it waits for the reply, and if that fails, sends an unload of no ids with the same fence.
That overtakes an order in a proxy, or in one worker's queue. Without the renewal, an engine that always waits 3 s would never unload.

It cannot overtake one in a paused process or a single queue, and nothing can. Such an engine reads the order before anything that was sent later, and the order has nothing that it checks against time.

So no sidecar can close this. Take a run in which such an engine unloads a copy, and pause the engine just before it deletes. The sidecar has sent the same bytes in both runs, and the engine deletes as it resumes, however late.
Only a sidecar that never unloads is safe. We tried that one: it kept the copy in `TestAPausedEngineWithNoClockDeletesNothingOnceItsLeaveHasLapsed`, and refused every other unload of such an engine too. So that test is expected to fail.

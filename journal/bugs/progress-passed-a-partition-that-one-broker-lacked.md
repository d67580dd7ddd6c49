# Progress passed a new partition that one broker had not heard of

**Found by** an independent, model-run tester.

**How it showed.** While one of three brokers lagged behind the controller, a topic gained a partition. Answers lacked its rows, with a `progress` past them and often no warning.

**Cause.** A server took the count of partitions from whichever broker had answered last.

**Fix.** A partition takes records only once its leader knows of it. So a client asks every listed broker, keeps the most that any knows, and lets progress reach only the oldest answer. To keep the highest count alone would leave the time before a current broker is first asked.

**Test.** `TestATopicIsKnownOnlyAsFarAsEveryBrokerHasAnswered`.

**Cost.** About four requests for metadata in place of one, ten times a second for each topic and process. Each three brokers past the first three make `progress` up to 100 ms older. It stands still while a listed broker is silent, though rows still come.

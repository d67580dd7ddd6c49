# An empty parameter pruned, and a garbled one was no dry run

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** `POST /v1/import?prune=&force=`, as a shell writes it when two variables are unset, dropped all 5,000 segments that a
one-line file lacked. `?prune=true&dry_run=true;` committed. `/v1/placement?table=top10%` read every table.

**Cause.** The handler could not tell `prune=` from a bare `prune`, which means true. And `URL.Query` silently leaves out a pair with a
semicolon or a bad escape, while `Get` takes the first of two values.

**Fix.** Every endpoint of the store's interface, and the status page's searches, read parameters through `httpx.Parameters`. It refuses
a query that does not parse, and a name that is given twice. An empty value is neither true nor false. A bare name is still true.
The handshakes between nodes keep `URL.Query`: only `url.Values.Encode` writes those.

**Test.** `TestADoubtfulParameterIsRefusedAndNeverGuessed`.

**Cost.** Such requests get 400.

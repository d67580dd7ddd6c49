# Busy HTTP clients shut a gateway out of its own router

**Found by** a model's reading of the code.

**How it showed.** Unfinished requests took all the open files that clients may have. Statements on other connections then got `not_ready`.

**Cause.** A gateway reaches its router through a port, which turned it away like any client.

**Fix.** That port may use half of the reserve, as a member's port for peers does. This alone failed: each new connection made room by closing another that had yet to send.
So a part is also sent again if its connection fails while the process is closing some.

**Test.** `TestBusyHTTPClientsLeaveAGatewayRoomToWork`.

**Cost.** If statements use up that half too, they wait for about 2 s, and are then refused as `overloaded`.

# Connections with no certificate stopped the servers

**Found by** the tester who checked the code against outside docs and sources.

**How it showed.** With a limit of 4,096 files, as many idle connections made each server stop with "Too many open files".

**Cause.** A listener accepted without bound, and sockets share that limit with the log's files.

**Fix.** An accepted socket is closed if its number is in the top quarter of the limit. The kernel gives the lowest free number, so this needs no count of files.
Connections that have not finished their handshake get at most another quarter, and the oldest makes way, so they can't keep a real peer out by idling.

**Tests.** `FewDescriptors.StrangersLeaveRoomForOneWithACertificate`, `FewDescriptors.ClientsLeaveRoomForFilesAndDials`.

**Cost.** A process accepts a quarter fewer connections under the same hard limit.

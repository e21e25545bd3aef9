# A server that started in an outage sent Larch's notice to its client

**Found by** a tester of VistA's servers.

**How it showed.** Under inetd the client read `%LARCH-I-WAITING` ahead of its reply, and stayed one answer behind.

**Cause.** Notices went to descriptor 2, which was the connection.

**Fix.** Each notice of the library and of `gtm-env` goes through `give_notice`, which uses the system's log if that is a socket. So does the library's `%LARCH-F-SETUP`.

**Tests.** `test_a_notice_never_enters_the_reply_of_a_server_that_inetd_has_started`.

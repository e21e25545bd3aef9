# After `chdir`, a relative socket reached the wrong cluster

**Found by** the tester of the native clients.

**How it showed.** A script that visited two sites' folders wrote twice to the first site.

**Cause.** Python shared connections by the path's text, and the library dialled that text again after each break.

**Fix.** The library makes each path absolute when the client is made. If that is too long for a socket, it goes through a descriptor of the
folder. Python shares a relative path's connection only within one folder.

**Test.** `test_a_relative_socket_stays_that_of_its_folder`, in `tests/process/clients/test_order.py`.

**Cost.** None.

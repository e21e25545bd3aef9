# After two reboots, a saved environment was refused its own directory

**Found by** the tester of [the fix for one path in two places](same-path-other-cluster.md), which brought it. The volume had got [another device number](renumbered-device-spoils-folder.md), somebody had logged in, and a later reboot made the socket's folder anew.

**Cause.** Neither of the directory's marks matched. Its folder's was newer than the environment's, and its agent's was older than the socket's folder.

**Fix.** As the engine reads a `larch.gld` in the process's own folder, the library gives it the process's mark, if the two ids differ only in the device.
To accept any directory there would admit [a later folder's](folder-without-time-of-birth.md), which may be another cluster's.

**Test.** `test_a_shell_keeps_its_directory_if_only_the_folders_device_differs`.

**Cost.** None.

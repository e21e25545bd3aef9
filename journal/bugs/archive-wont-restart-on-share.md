# Root's archiver refused its own folder on a share

**How it showed.** On a mount that gives root's files to `nobody`, `larch backup --follow` ran once. Its second start said that the folder was another user's.

**Cause.** The check went by the folder's owner, and assumed that root's own files would be root's.

**Fix.** It makes a file there, and refuses only if that goes to another owner than the folder's. This was run on `bindfs`, and not on NFS.

**Test.** `AsOwner.RootIsAtHomeInAFolderWhoseOwnerGetsItsFiles`.

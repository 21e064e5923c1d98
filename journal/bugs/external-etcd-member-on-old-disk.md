# A member of an existing etcd that restarts on an old disk can lose acknowledged commits

- **Status:** open
- **Severity:** 1
- **Area:** Commit log
- **Found by:** a review of the documents
- **Test:** none
- **Known issue:** With `--etcd-endpoints`, restarting a member of that etcd on an old or empty disk under its old identity can lose acknowledged commits. Remove the member and add it again instead.

With `--etcd-endpoints`, the coordinators neither start nor stop etcd's members. etcd lets a member vote with whatever its disk has, so a member on an old disk and one that lags can elect a leader without
the last commits. That is from reading; it was not reproduced.

The coordinators detect the loss: a standby, server or worker that has seen a missing batch exits, and the job pauses. They cannot prevent it, because a client cannot keep a member from voting.
Rewriting the missing batches from the coordinators' memory would be a new recovery mechanism, and would not cover a power loss. No fix was tried.

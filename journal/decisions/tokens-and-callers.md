# Tokens and callers

One token did everything. An analyst's dropped a table, and the log could not say whose it was.

| Choice | Other options | Why |
| --- | --- | --- |
| Tokens in a file that is read again each second | In the store; from an identity provider | Writers and Iceberg clients can write to the store, so they could grant themselves more. A file is also what Kubernetes rotates. |
| A route needs `admin` unless it is a GET or says otherwise | A table of routes and rights | A forgotten route is then closed, not open |
| A fourth level for calls between nodes | Letting administrators make them | A forwarded command names its caller, so an administrator could have signed as anyone |
| The caller beside the changes of a batch | A field in each record; a record that wraps another | No record has to know of it, so a new kind cannot forget it |
| The caller as a scoped value of the request's thread | A parameter of every command | The same reason. Background jobs run on other threads, and so have none. |
| A bad line is skipped while running | Keeping the last good file | A slip on one line would have kept a revoked token alive |

Iceberg has one endpoint for appends, schema changes and creation, so its body decides: only updates that add a snapshot count as a write.

File modes follow the folder and not an option, because a Java writer opens the store with none of the node's options. Copying
the mode of the store's root was rejected, since a plain `mkdir` makes that readable by all. Only the set-group-id mode 2770, which
nobody sets by accident, shares anything.

# Two first queries could hang a server

`Filter` has the constants `EVERY_ROW` and `NO_ROW`, which make its own records. Queries gave it two default methods. The JVM initializes an interface that has one before any class that implements it.
So one thread could hold `Filter` and wait for `AllOf`, while another held `AllOf` and waited for `Filter`. A simulation hung, and its stacks showed that. No release had it.

The records now implement those methods themselves. `ArchitectureTest` refuses an interface that has both a default method and a constant of a named class of its own.

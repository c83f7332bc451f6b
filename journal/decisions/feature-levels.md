# Upgrading with no stop

Release 0.1.0 could be upgraded only by stopping every node. Nodes refused any other protocol number, and the stored
format was whatever Jackson made of the Java records, so a rename in an editor would have changed it unseen.

## The schema

| Option | For | Against |
| --- | --- | --- |
| Protobuf or Avro, with generated classes | Names and numbers live outside Java | A second copy of every record, mapping code between the two, and a migration of every log |
| `@JsonProperty` on every field | Explicit | Over 300 annotations that repeat the field's name. Nothing notices a missing one, or a changed type. |
| A resource that gives names by position | No annotations | Swapping two fields of one type swaps their data in silence |
| **A checked-in schema that a test compares** | The stored bytes stay as they are. It sees types, enum constants and messages too. | A rename needs one annotation, and the test has to ask for it |

The schema is compared by walking from its roots, so a Java class may be renamed or moved with no change to the file.

## The level

The first idea was to encode each value at a level, dropping what that level lacks. That needs the level at every call of the
encoder, and dropping a field that is in use is a wrong answer. So a new field is left out only while it is unused, which gives
exactly the old bytes, and the sequencer refuses a record that uses anything above the table's level. Readers stay strict: an
unknown field is an error that says to upgrade, never something to skip. The check walks the record by reflection, and runs only
while a table is below its sequencer's level.

| Where the level lives | Why not, or why |
| --- | --- |
| One cluster log with registrations, as in Kafka | A thousand starting workers would compete for one conditional put, and a dead node would hold the level until an operator removed it |
| **Each table's own log** | It is ordered with the records that it governs, so an old follower stops exactly at the rise |

Who is running is soft state: every call between nodes carries the sender's level, and a server waits five minutes after the
last older one. An old node that was cut off for longer is missed. It then stops with a message, which costs time and no answer.
A server that was frozen itself starts its five minutes again.

## What was run

`bin/test-upgrade` rolled five nodes from one commit to a copy of it that had level 2, a new field in every event once that level
held, and a renamed field in every batch. There were 1,398 commits and as many checked lookups, and none failed. The longest write took 0.31 s.
A throttled build ran throughout and was exact, and the level rose only after the last node.

Tasks and the binary formats are not checked at run time. Their code has to ask for the table's level.

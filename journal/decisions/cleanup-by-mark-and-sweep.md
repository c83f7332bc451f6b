# Cleanup lists and compares

## Problem

Objects die in many ways: a file expires, a run is merged, a vector grows, a task runs twice, a writer dies before its
commit, a put lands after its job has ended. None may be deleted while a commit of it is still possible.

## Options

Neither was timed against the other; the choice rests on counting the cases.

| Option | For | Against |
| --- | --- | --- |
| Each record queues what it kills | No listing. | Vector packs and part sidecars are shared, so they need reference counts. Orphans are in no record, so a listing is needed anyway. Two mechanisms. |
| **List the folder, subtract what the state names** | One rule, no queue in the state, and a crash at any point loses nothing. It also finds puts that landed late. | One request per 1,000 objects a round: about 800 with a day's backlog. The pause after a round is four times its length, which bounds that. |

## How it stays safe without ages

Each name says what could commit it. A worker's object holds its pin, and an upload holds an instant that its writer had
seen. Once a record has ended that pin, or committed or voided that upload, no later state can name the object. So garbage
judged against *any* state stays garbage, and a cleaner that was paused for a day can go on deleting.

Running jobs read older states. The first idea was for each pin to list what it holds. It is simpler for the sweep to wait
until the pins that existed in its state have ended: pins then hold nothing but the right to commit.

## Compaction reads no tail

The starting design had compaction read at the present instant, which needs the tail on every worker. Taking only files
that are settled through one instant needs just their vectors. Small files then wait for the next settling round, which
is why the two run as one sequence.

## When an instant's retention begins

A batch is stamped before its put, and cleanup counted from that stamp. The [history check](../bugs/bugs-found-by-history-check.md) showed that a put
which hangs for 5 s then takes 5 s from the instant before it, and from every part begun meanwhile. None of these was timed; they differ in what they guarantee.

| Option | Outcome |
| --- | --- |
| Add a fixed margin | A put can hang for longer than any margin. |
| Count from the stamp of the batch after | Exact, since that is stamped once the earlier one is durable. But a quiet table has no such batch. |
| Record the time of landing in a further batch | One more put after every burst of commits |
| **The batch after, or else the stamp plus the term's slowest write** | Chosen, in `057445f`. It stores nothing new. A batch of an earlier term counts as durable from the takeover, so on a quiet table a takeover can lengthen the last replaced instant's retention by up to as much again. |

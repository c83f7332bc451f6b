# A short manual

## Problem

Each fix had added a sentence to the manual, until it had 39,020 words. Earlier cuts had squeezed sentences instead of choosing among them, so a newcomer could not follow many, and could not find how to choose a kind of table, the settings, or a third of the terms.

## Options

| Option | Verdict |
| --- | --- |
| Shorten every page by two fifths | Not tried. That is how the sentences became cryptic. |
| Move the pages on internals to another folder | Not tried. They would be as long, and go stale sooner. |
| **Keep what a user, an operator or a new developer acts on** | Chosen. It has about 21,000 words, with three new pages. |

The pages on settling, fresh reads and the build protocol became sections of the architecture. The promises kept their wording. Rare refusals are no longer listed case by case.
Figures of earlier releases went to [one file](../runs/figures-before-0.5.md), with their missed goals, and the manual says where it has no current figure.

The first draft had 19,500 words, and had lost limits that users do meet. A list of every name in backquotes that only the old pages had found some of them, and reading both versions the others.

## Reasons that the manual no longer gives

- The first round of settling in a term is half as large for each term that finished none, because a change of sequencer loses the running round.
- Background cleanup writes a checkpoint before it deletes garbage, so that the loss of a slot cannot lead back to a state that needs those objects.
- PyIceberg drops the bounds from a plan, and Polars fails without them. So PyIceberg is served one more schema, with the id -2, which keeps Polars from asking.
- An address can pass to a node of another cluster, and a copy of a store has the same id. So before their first message, two nodes each write an object with a random name, which the other must find in its own store.
- Names in `uploads/` and `work/` begin with a hash, so that S3 can spread them.
- Seeds of the simulation are too small for the bounds on a ready index's debt and for archiving receipts, so the mutations of those rules first lower the thresholds. A simulated server never sees its caller leave, so late copies have only scripted tests.

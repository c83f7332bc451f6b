# Seams for the list of files and for index terms

Two later changes would each have touched dozens of files: keeping the list of files in pages in the store, and indexing a
struct's field, a list's elements or a function of text. Both were first given one class to change, with no change of behaviour
or of any stored byte.

## The list of files

`FileSet` exposed its map. 124 lines of source walked it or `TableState`'s streams of it, and filtered by a lambda. A paged list
can skip a page only if it knows what is asked, and a lambda does not tell it.

| Option | Why it lost or won |
| --- | --- |
| Hide the map, and keep `stream().filter(...)` | Quickest, but every caller would still load every page. |
| An interface with a paged and a plain class | There is only one class so far, and the record is also the stored form. |
| A query for each caller | About 40 methods, most used once. |
| **Queries by what a page can summarize** | By id, by instant, by location, and by a `FileTrait`. A page can hold a range of ids and instants, and a count for each trait. |

The queries by trait and by location still walk the map, so nothing got faster. Indexes for them were not added, since they
cost heap for each file and the paged list replaces them. What remains of whole passes is now easy to find: `all()`, `filesAt(at)` and `retainedFiles()`.
Two binary searches over ids, in `FileSet` and `TableView`, became one. `ArchitectureTest` lets only checkpoints see the map.

## Index terms

`IndexSpec.columns()` answered three questions that are the same only while every term is a plain column:

| Question | Now | For `upper(recipient.postcode)` it would be |
| --- | --- | --- |
| What is a condition parsed as, and what does an entry hold? | `values()` | text |
| What must be read to make a key? | `sources()` | the struct, with one field |
| Is a filter, a record key or an equality delete on a column also one on the key? | `leadingColumns()`, `encode`, `identifyRowsOf` | no |

Each caller was read and given the question that it means. Keys are made only by `IndexTerms.scan`, from files, and
`IndexTerms.keysOfRows`, from rows. The caches of debt are keyed by the terms, so two functions of one column cannot share entries.

The first plan was a record `IndexTerm(path, function)` in the stored spec. It would have changed the stored form and the
messages to 0.4.0's workers before any term needed it, so the spec still stores columns.

These places still assumed a plain column, and changed with [the first real terms](index-terms.md):

- `IndexSpec.placeOf` and `Included.of` take a term's value for its column's, which a function breaks.
- `Meanings` and `Probe.conditionOn` describe a term by its value, and must include its function.
- `TableReader.rehearse` looks up the first row's values, and the planner's probe expects a column for every term.
- `KeyBatch` has one key for each row, and `Run.rows()` counts entries. A list's elements break both.

# One request that outgrew the heap

Two known bugs let a single read end a server. The advice for both was to answer 413 where the claim exceeds the heap. That would
have refused reads whose real need is small, so each need was cut first, and only what is left is refused.

## A long deletion vector

A vector was fetched whole and then decoded. With 32 million dead rows it has 64 MB stored and 3.5 MB decoded, and a scan ended
a server of 64 MiB.

| Option | Result |
| --- | --- |
| 413 if the stored bytes do not fit | The table cannot be read at all on that server, for want of a buffer. |
| A stored form with runs | It needs a feature level, and old vectors stay as they are. |
| Decode through a window of 4 MiB | Chosen. The decoded size is claimed as it grows, and past a third of the heap it is `too_large`. |

A vector of up to 4 MiB still takes one request. A longer one takes one for each window, in turn. The checksum is known only at the
end, so nothing is returned before that. Only the decoder's own errors count as damage: an outage between two windows must not start
a repair. Writing a vector still holds its stored form whole.

`LongVectorTest` replaces the script `operator/62`.

## Thousands of columns as Parquet

A scan claimed an estimate, and an estimate over its share simply got the whole share. By the sizes of its arrays, the writer held
160 KiB for each column of integers, which is 550 MiB for 3,500.

| Change | Saves, for such a column |
| --- | --- |
| No repetition levels for a column that is in no list | 32 KiB |
| Arrays double. They grew fourfold, and so overshot a page's 4,096 entries. | 48 KiB |
| The columns share the buffers for ids, the encoded page and its compressed form | 32 KiB, or about 130 for distinct values |

That leaves 48 KiB. A scan's row groups now have at most a sixteenth of the heap, which changes nothing from 1 GiB up.

No estimate holds for dictionaries, or for the footer, which grows with the answer. So the writer adds up what it has, and the reply
claims what exceeds its estimate as it goes. Past three eighths of the heap it is `too_large`. Refusing by the estimate, 320 KiB a
column, would have turned away scans that worked. The excess comes from a share of its own, since a long scan that needed a little
more of a full share would be cut off. Reads' huge bodies moved there too: they had one share with those of commits, and could keep them out.

The script `files/52` now gets 200, and on the same 320 MiB a scan of 8,000 columns gets 413 in 3.5 s.
`WideFilesTest.aWriterTakesLittleForEachColumnAndKnowsHowMuch` and
`HttpServerTest.anAnswerThatCanNeverFitIsTooLargeAndOneThatDoesHoldsUpNoCommit` replace it.

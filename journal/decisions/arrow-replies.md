# Arrow replies and descending order

## Which part of Arrow's library

| Option | Verdict |
| --- | --- |
| `arrow-vector` and its stream writer | Not built. It needs `--add-opens` in every way of starting a node, and its buffers lie outside the heap, where no budget of ours counts them and a failed reply must free them. `format` is also the client's library. |
| **`arrow-format`, Arrow's own classes for its messages, with the buffers on the heap** | Chosen. It was already a dependency. What is left for us is one class that appends values to buffers, which stock pyarrow checks with full validation. |

## A cut stream looks whole

pyarrow takes the end of input between two messages for the end of the stream. HTTP's missing last chunk shows the cut, but not to whoever reads a file that `curl` left.
So each message goes out with the first byte of the next, which is always the same. A cut at a buffer's end could still fall between two, so a message that would end on a multiple of 512 bytes gets 8 more of padding.

A lookup's text is flushed by the clock. Ending a batch then would give other bytes each time, and the Java client resumes a download by skipping the bytes that it has. So batches end only by size, and `stats` are left out.

## Descending

Reversing each window of an ascending search is not enough. A window is bounded from the directories, which needed a reach from the other end. And within one frequent value each block would displace the one before it, so every window would decode all of that value's blocks.
The run's reader therefore visits the blocks from the last, and the window turns the earlier ones down unread.

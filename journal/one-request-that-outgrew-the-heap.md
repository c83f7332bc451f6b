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

# `submit` committed junk for input that is not text

Found by an independent tester (a model). UTF-16 without a byte order mark and compressed files gave exit code 0 and one order for each accidental LF. Two joined
spreadsheet exports left a byte order mark inside an order.

## Cause

The reader checked only the start of the input, and took every other byte for payload.

## Fix

The checks apply to every line. A NUL byte refuses the line, and a mark at its start is dropped. `--binary` turns all of it off, and also keeps a final CR, which is a byte like any other there.

The NUL rule alone was not enough. A stored zip file begins `PK 03 04 0A 00`, so its first line has no NUL, and a gzip header has an LF before its first NUL whenever the
file's time contains that byte. One junk order would have committed before the error, so the reader also knows five signatures. A mark inside a line means that the first of two joined
files had no final line end. That line holds two orders, and splitting it would be a guess, so it is refused.

Checking a whole chunk of input before its first line would catch more, but the result would depend on how the pipe delivers its bytes.

## Test

`CommandTest.SubmitRefusesInputThatIsNotTextUnlessItIsBinary`. Release 0.3.0 exited with 0 for UTF-16, a zip header and a mark inside a line, and each now gives an error.

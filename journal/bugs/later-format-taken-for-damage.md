# A later format was taken for damage

## Cause

`Record::decode_record` reported an unknown version like any syntax error, so the applier dropped its store
and fetched another, which holds the same records. A checkpoint had the same fault one level down: the
snapshot manifest is decoded inside serde, which discards the error's type. A lone primary then replayed
its log and removed the checkpoint. Log segments, the checkpoint's own version and `consensus.state`
already ended the start with a message.

## Options

| Option | Result |
|---|---|
| A new `ApplyError` | Apply, redo and rebuild each map errors themselves, so three sites must agree |
| Keep serving at the last position | A voter would go on voting and could be elected, but never apply its first record |
| **Check where the applier reads the log, and exit** | One site, and the same outcome as for every other format |

The frame's checksum has been verified by then, so the version byte is not a damaged one.

## Found by reading at the same time

- `BlockFile::open` ignored every error of its second `open`. With one descriptor left, a file silently
  used the page cache for its whole life. Only `EINVAL`, which means no direct I/O, is ignored now.
- `memory.high` was not read. Above it the kernel stalls a process that has no reclaimable memory.
- `vecgraft import part1.fbin` after `part0.fbin` replaced the first file's vectors. Refusing all existing
  keys would forbid repeating an interrupted import, so it compares the stored vectors first.

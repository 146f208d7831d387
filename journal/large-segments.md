# Segments that stay open behind a footer

**Problem.** A start scans the records that no footer lists, so their total was bounded by sealing the largest open segment. With 3,000 tenants writing by turns
that made a file for each 0.87 MB, of the large tenant's data too, and compaction then rewrote every new byte. Segments of retired keys stayed open, and a start
with 39,000 files took over a minute.

**Chosen.** The segment whose unlisted records are oldest gets an ordinary footer, and stays open. A start looks backwards for the last sound footer, and scans
only what follows. Release 0.1.0 reads such files whole, as it takes an inner footer for torn bytes. A busy key fills its segment before its turn comes.

An inner footer is dead space, and lists everything again. So a segment is sealed instead once a footer would be over an eighth of what it adds. By arithmetic, with 3,000
tenants that is at about 475 records: 63 MB of average chunks. The bound went from 1 GiB to 512 MiB, since the search and the scan each read those bytes.

| Option | Why not |
|---|---|
| Seal the oldest instead of the largest | It saves the large tenant, but the small ones still get files of 0.7 MB |
| Overwrite the footer with the next records | After a crash the whole segment must be scanned, and a stale trailer could hide an acknowledged record |
| Footers that list only their own stretch | A start follows a chain of 45 reads for each tenant, and it needs a new format |
| One log of entries for all open segments | Their entries would stay in memory until the seal: up to 600 MB |

These were weighed by argument.

A start also made six reads a file. It now makes one, of the last 28 KiB, and builds the index group by group instead of reading the footers twice. Segments are sealed when their key is rotated.

**Measured** with `examples/start_speed`, on four cores of a machine with a load average over 100: 6,009,000 copies in 39,000 files. With 512 MiB to scan, 5.0 s, and the next
start 3.7 s. Peak memory was 369 MiB, with the system's allocator. With the server's, and 6,000,000 tiny copies, it was 516 MiB for a moment, before any cache fills. The inodes were cached, so a start after a reboot will be slower.

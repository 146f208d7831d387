# Hourly figures to bill by

**Problem.** A provider could only count what a tenant stores at present. Billing needs each hour's storage, traffic and requests,
for 13 months, also of deleted tenants, and must know when a figure is too low.

| Option | Why not |
|---|---|
| Control's state | 3,000 tenants for 9,600 hours are 29 million rows, in every snapshot and backup |
| Summing the access log's records | It keeps 90 days and loses a deleted tenant within seconds. A download's record has the bytes that were asked for, not those that were sent |
| A file for each gateway and hour | With 150 gateways a month is up to 324 million rows to read, and stored bytes belong to no gateway |
| A store on the key nodes | A second mechanism for copies, repair and drains |
| Counts in the log's batches, and one sheet an hour among its files (chosen) | |

**Counts** are one more section of each batch, under an id that no tenant has. They get the log's three copies and its gaps for
nothing, so "a crash left this hour incomplete" is the existing cursor's answer. Release 0.3.0 reads only the sections that it
asks for, so no format gate is needed. A segment with records and no such section is from that release, and counts as a gap.

**Sheets** are stored as the segments of a gateway with the id 0. Hand-over, scrub, drain and settling then apply unchanged. Only
expiry and the listing tell them apart. Control's leader makes a sheet five minutes after its hour. Hours with no sheet yet are made by
the same code for each query, and not stored.

**Stored bytes** are a sample, from the count that quotas use. Only tenants that wrote, deleted or expired something are counted, and
each other once a day. Data that comes and goes between two samples costs no byte-hours. A running sum in each range would be exact, but
changes every command of the catalog, and its splits and merges.

**Clocks.** If all clocks jump ahead, the hours in between get empty sheets, and their real traffic would later be lost unseen. The first
idea was a generation that voids all later sheets. Clocks that went back by a year would then have voided every real sheet. So a
sheet carries the time of its making, one from the future is made again, and a sheet is never replaced by one with fewer requests.

**Measured** with 3,000 tenants and 720 closed hours, on an unoptimised build and a machine that was oversubscribed twice. Each tenant had
one object and traffic in one hour only, so real rows are larger. The sums were exact: 2,160,000,000 byte-hours, 3,000,000 bytes in and 6,000 requests.

| | |
|---|---|
| One sheet | 33 kB |
| The first closing, with 3,000 counts | 17 s |
| The month for all, as CSV (134 MB) | 34.5 s and 31.9 s |
| The same as JSON (429 MB), which also counts each tenant | 98 s |
| The month for one tenant | 4.3 s and 4.6 s, since a holder decodes whole sheets |

**On a release build** and eight cores, the same month took 8.0 and 8.6 s as CSV, 0.5 s for one tenant, and 10 to 12 s and 2 GB as a table. As JSON it
took 20 to 23 s and 1.7 GB, of which 10 s were the counts of what each tenant stores. A count mostly waits for two commits, so 32 now run at once:
8, 32 and 64 took 9.5, 4.3 and 3.6 s. The JSON is printed one tenant at a time, in 0.5 GB. The table is unchanged.

**Not done.** No backup has the sheets. One that all three holders lose shows as an incomplete hour, or is absent if it was the oldest.

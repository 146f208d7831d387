# How objects are laid out in rows

**Problem.** One range must take 8,000 PUTs a second, a GET must be one query, and a page of a listing must cost the
same in any bucket. Versions must be in commit order whatever the clocks do, and the catalog must be able to split a
range without knowing what the rows mean.

**Options.** These were weighed on paper; only the last was built.

| Layout | Why not |
|---|---|
| One row per key, holding all its versions | A PUT rewrites the whole history, and a key may have millions of versions |
| One table of all versions, newest first | Listing objects needs a seek per key, and walks every key whose latest version is a delete marker |
| That, plus a pointer row per key | Each PUT writes the metadata twice, or each listed entry costs a second lookup |
| The latest version in `Current`, all others and all delete markers in `History` | Chosen |

**What it costs.** A first PUT writes two rows, `Current` and `Extents`. A versioned overwrite writes three. An
unversioned one writes three and deletes one. A GET reads three: the bucket's state, the version and its extent.
Listing versions merges two scans. A test counts the rows that a page reads in buckets of two sizes, and requires the
same number. It cannot see tombstones that the storage engine skips.

**Version ids** are the key's own sequence number and 64 random bits. The number is the version's place in `History`,
so no index is needed, and a listing can go on after a marker that the client has since deleted, which is what every
"empty this bucket" loop does. The random half keeps an id from coming back once a key's versions are all gone. Only
the null version needs a pointer row, and only while it is not the latest.

**Chunks** are listed in one `Extents` row per upload of a body, and not in the version. Listings therefore never
decode them, surveys read nothing else, and completing a multipart upload moves none. A delete moves the row to
`Garbage`: downloads still find it, and surveys do not, so deleting an object clears the blocker that its lost chunk
caused. `Garbage` is in name order and not in time order, because a row keyed by time could not follow its object
through a split. The price is that collection walks rows that are still within their grace.

**Multipart ETags and checksums** are computed by the gateway from the parts that it read. The command names each
part's write, and is refused if one was replaced meanwhile. This keeps hashing out of the state machine, for one more
read per completion.

# An import expected AWS's answers of every source

Scripts: `import-needs_object_tags_from_the_source.py`, `import-refuses_etags_that_are_no_md5.py` and `import-profile_in_capitals_is_not_found.py`.

**Tags.** A store that ignores `?tagging` sends the object, whose `Key` and `Value` elements became its tags. The root's name cannot tell the two apart, since an object may be a `Tagging` document. So the answer counts as the object if it has the object's ETag and length, and is then not read. That, and `NoSuchTagSet`, mean no tags. Any other answer that is no `Tagging` is reported, since a proxy's page must not strip tags. `--without object-tagging` waives them. Holds and retentions are asked for in the same way, and there the object is an error.

**ETags.** Some stores' ETags are no MD5s. The check stays, and its message offers `--without etag-check`.

**Profiles.** The case of a setting's name does not count, as in botocore.

**Tests.** `test_a_source_without_tags_gives_objects_none`, `test_etags_that_are_no_md5s_are_refused_until_that_is_accepted` and `test_credentials_come_from_the_environment_or_a_profile`.

# With servers of 0.2.0, a publication failed if its directory got a quota

**Found by** an independent tester (a model). A regression of 7cf2f543.

**Symptom.** The library starts a publication, its directory becomes a project with a quota, and the commit gives `EXDEV`. The output is discarded, and the caller is told.

**Cause.** A publication was an unnamed file from feature version 5 on, but such a file can change its project only from version 6.

**Fix.** Below version 6 the file is named from its start, as in release 0.2.0.

**Cost.** Until version 6 is active, a [killed publication](killed-publication-breaks-rerun.md) leaves its temporary name, as it did in 0.2.0. A client that has no cluster map yet, or one below version 6, first queries the directory's attributes.

**Tests.** `test_publication_follows_its_directory_into_a_quota` gave `EXDEV` at version 5. `test_first_call_of_a_client_publishes_an_unnamed_file` covers the client without a map.

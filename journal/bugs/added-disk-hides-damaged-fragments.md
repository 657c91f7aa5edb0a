# Adding a failed disk again hid its damaged fragments

`disk add` gives a failed disk a new id, and each leader then logs that id for the fragments that it finds there. It also cleared their `is_damaged`, although a
listing shows only names. A review found that, and a test confirmed it: the cluster was `healthy` with truncated fragments that a scrub had already reported.

The flag now remains. If the file is intact after all, the repair verifies and copies it, which costs one fragment's I/O.

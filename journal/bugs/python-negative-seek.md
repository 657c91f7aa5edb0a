# `zipfile` raised `ValueError` for a short file

Found by an independent tester (a model).

**Symptom.** `zipfile.is_zipfile` raised for a file under 22 bytes, and so did opening an empty archive.

**Cause.** They seek from the end and catch only `OSError`. A seek before the start raised `ValueError`.

**Fix.** It gives `EINVAL`, as a built-in file does. There is no cost.

**Test.** `test_seek_before_the_start_gives_einval`.

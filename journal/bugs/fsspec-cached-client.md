# A cached fsspec instance had an old key or umask

Found by an independent tester (a model).

**Symptom.** After `chdir`, `config="client.toml"` wrote into the previous project. After `umask`, files kept the old mode.

**Cause.** fsspec caches instances by their arguments alone.

**Fix.** The config path is made absolute first, and the cache key includes the version of that file, the user, the groups and the umask. Each
instantiation reads `/proc/self/status`.

**Test.** `test_relative_config_selects_the_key_of_the_working_directory`, `test_cached_instance_is_not_used_with_another_umask`.

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(tetherfs_black_box ${sources} ${PROJECT_SOURCE_DIR}/src/cli/loopback_ports.cpp)
precompile_headers(tetherfs_black_box tests/black_box/mount/round.h)
target_link_libraries(tetherfs_black_box PRIVATE tetherfs_cluster_support tetherfs_conflict_workload
                      tetherfs_verify)
add_dependencies(tetherfs_black_box tetherfs skewed_clock)
add_dependencies(cluster_test tetherfs_black_box)

function(add_black_box_test name label)
  add_test(NAME black_box.${name} COMMAND tetherfs_black_box --seed 1 ${ARGN})
  # The test skips itself where it needs FUSE and lacks it.
  set_tests_properties(black_box.${name} PROPERTIES LABELS ${label} TIMEOUT 600 PROCESSORS 2
                       SKIP_RETURN_CODE 77)
endfunction()

# The `workload` must report a violation of `promise` under `faults`. The run ends as soon as it does.
function(add_planted_bug_test bug workload promise faults)
  add_black_box_test(${workload}_detects_${bug} planted --planted-bug ${bug} --workload ${workload}
                     --promises ${promise} --expect-violation ${promise} --faults ${faults}
                     --duration-seconds 180 --servers 3 ${ARGN})
endfunction()

# The same for one scenario of the mount workload.
function(add_planted_scenario_test bug scenario promise faults)
  add_black_box_test(${scenario}_detects_${bug} planted --planted-bug ${bug} --promises ${scenario}
                     --expect-violation ${promise} --faults ${faults} --duration-seconds 180
                     --servers 3 ${ARGN})
endfunction()

# The same with --all-features.
function(add_planted_feature_test bug scenario promise faults)
  add_black_box_test(${scenario}_detects_${bug} planted --planted-bug ${bug} --promises ${scenario}
                     --expect-violation ${promise} --faults ${faults} --duration-seconds 180
                     --all-features --orphan-grace-seconds 1)
endfunction()

add_black_box_test(short_run cluster --duration-seconds 30)
add_black_box_test(mount_locks cluster --workload mount --promises lock --duration-seconds 30)
# No fault here expires a lock, which would fail the publications of its mount.
add_black_box_test(locks_beside_publications cluster --promises lock,publish --servers 3
                   --faults take-over-mount,kill --lock-lease-seconds 120 --duration-seconds 15)
add_black_box_test(all_features cluster --all-features --duration-seconds 60)
add_black_box_test(disk_replacement cluster --all-features --workload mount --duration-seconds 20
                   --faults fail-disk,remove-disk,take-over-mount)
add_black_box_test(cut_link cluster --faults cut-link,cut-link-one-way --duration-seconds 12)
add_black_box_test(takeover cluster --workload mount --faults take-over-mount,kill --servers 3
                   --duration-seconds 12)
set(daemon_faults pause-mount,freeze-mount,cut-off-host,block-host-inbound,take-over-mount)
add_black_box_test(directory_cache cluster --workload mount --cache-directories 2 --servers 3
                   --faults ${daemon_faults} --duration-seconds 25)
add_black_box_test(directory_names cluster --promises cached-path,namespace --cache-directories 2
                   --cache-only-names --servers 3 --faults ${daemon_faults} --duration-seconds 15)
add_black_box_test(sessions cluster --promises watch,publish,lock-release --servers 3
                   --faults discard-notifications,kill,cut-link --duration-seconds 15)
add_black_box_test(page_cache cluster --page-cache --promises file-data,overwrite --servers 3
                   --faults ${daemon_faults} --duration-seconds 20)
add_black_box_test(hot_path cluster --promises hot-path --hot-path-clients 160 --servers 3
                   --faults kill,pause,isolate,discard-replies --duration-seconds 6)

if(TETHERFS_PLANTED_BUGS)
  add_planted_bug_test(no-ancestor-validation library atomic-rename none)
  add_planted_bug_test(read-ignores-intent library linearizability none)
  add_planted_bug_test(no-stored-reply library exactly-once discard-replies)
  add_planted_bug_test(no-generation-check library handle-identity none --object-number-bits 8
                       --orphan-grace-seconds 1)
  add_planted_bug_test(no-read-barrier library minority-refusal isolate,isolate-paused)
  add_planted_bug_test(read-lease-never-expires library minority-refusal isolate,isolate-paused)
  add_planted_bug_test(no-log-replay library durability kill-all)
  add_planted_bug_test(no-listing-snapshot library snapshot-listing none)
  add_planted_bug_test(only-first-extent-stored library publication none)
  add_planted_bug_test(open-report-ignored library open-orphans none --orphan-grace-seconds 2)
  add_planted_bug_test(no-lock-fence library locks none --lock-lease-seconds 1)
  add_planted_bug_test(observed-time-ignored library timestamps small-clock-skew)
  add_planted_bug_test(vote-after-data-loss library durability empty-disk-and-stale-peer)
  add_planted_bug_test(relay-releases-before-clients library hot-path discard-replies
                       --hot-path-clients 160)

  add_planted_bug_test(no-ancestor-validation mount atomic-rename none)
  add_planted_bug_test(no-stored-reply mount exactly-once discard-replies)
  add_planted_bug_test(replayed-upcall-applies-again mount exactly-once take-over-mount)
  add_planted_bug_test(takeover-drops-writes mount publication take-over-mount)
  add_planted_scenario_test(no-generation-check handle handle-identity none --object-number-bits 7
                            --orphan-grace-seconds 1 --partitions 1)
  add_planted_bug_test(only-first-extent-stored mount publication none)
  add_planted_bug_test(open-report-ignored mount open-orphans none --orphan-grace-seconds 2)
  add_planted_scenario_test(no-lock-fence lock locks pause-mount --lock-lease-seconds 1 --mounts 2)
  # A lost change usually breaks the next call of its round, before the round is audited again.
  add_planted_bug_test(no-log-replay mount publication kill-all --expect-violation durability)
  add_planted_scenario_test(no-recall cache linearizability none)
  add_planted_scenario_test(no-recall preserve file-data none)
  add_planted_scenario_test(no-recall truncate file-data none)
  add_planted_scenario_test(no-lease-wait cache linearizability kill,isolate)
  add_planted_scenario_test(lease-counted-from-reply cache linearizability delay-host-inbound)
  add_planted_scenario_test(confirmation-passes-change watch file-data none)
  add_planted_scenario_test(page-read-is-padded truncate file-data none --page-cache)
  add_planted_scenario_test(page-update-keeps-old-pages overwrite file-data none --page-cache)
  add_planted_scenario_test(page-lease-outlasts-grant overwrite file-data pause-mount --page-cache)
  add_planted_scenario_test(no-recall acl linearizability none)
  add_planted_feature_test(replaced-file-skips-trash trash projects none)
  add_planted_feature_test(trashed-object-is-freed trash projects none)
  add_planted_feature_test(write-ignores-quota quota projects none)
  add_planted_feature_test(key-scope-ignored key-scope projects none)
  add_planted_feature_test(xattr-ignores-seal seal linearizability none)
  add_planted_scenario_test(no-start-directories cached-path linearizability pause-mount
                            --cache-directories 2)
  foreach(bug recall-keeps-kernel-attributes cached-entry-is-not-checked)
    add_planted_scenario_test(${bug} cached-path linearizability none --cache-directories 2)
  endforeach()
  # This one must cause no violation: each attribute timeout lasts an hour.
  add_black_box_test(cached-path_tolerates_late-attribute-timeouts planted
                     --planted-bug late-attribute-timeouts --promises cached-path --servers 3
                     --cache-directories 2 --faults ${daemon_faults} --duration-seconds 20)
  foreach(scenario deep-path namespace)
    add_planted_scenario_test(kernel-caches-directories ${scenario} linearizability none)
  endforeach()
endif()

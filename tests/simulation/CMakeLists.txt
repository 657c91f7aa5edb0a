file(GLOB runtime_sources CONFIGURE_DEPENDS runtime/*.cpp)
add_library(tetherfs_simulated_runtime STATIC ${runtime_sources})
target_link_libraries(tetherfs_simulated_runtime PUBLIC tetherfs_runtime tetherfs_storage)

file(GLOB kernel_sources CONFIGURE_DEPENDS kernel/*.cpp)
add_library(tetherfs_kernel_model STATIC ${kernel_sources})
target_link_libraries(tetherfs_kernel_model PUBLIC tetherfs_simulated_runtime)

file(GLOB runtime_test_sources CONFIGURE_DEPENDS runtime_tests/*.cpp)
add_executable(simulated_runtime_test ${runtime_test_sources})
target_link_libraries(simulated_runtime_test PRIVATE tetherfs_kernel_model GTest::gmock
                      GTest::gtest_main)
add_dependencies(unit_tests simulated_runtime_test)
gtest_discover_tests(simulated_runtime_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit)

# The cluster tests run the same workload on real processes.
add_library(tetherfs_conflict_workload STATIC tree_hints.cpp workload.cpp workload_files.cpp)
target_link_libraries(tetherfs_conflict_workload PUBLIC tetherfs_server)

file(GLOB simulator_sources CONFIGURE_DEPENDS *.cpp nodes/*.cpp mounts/*.cpp projects/*.cpp restores/*.cpp snapshots/*.cpp writers/*.cpp)
list(FILTER simulator_sources EXCLUDE REGEX "/(tree_hints|workload|workload_files)[.]cpp$")
# The unit tests of src/vfs use the same hosts.
file(GLOB host_sources mounts/application.cpp mounts/daemon.cpp mounts/host.cpp mounts/model_kernel.cpp
     mounts/model_page_kernel.cpp)
list(REMOVE_ITEM simulator_sources ${host_sources})
add_library(tetherfs_simulated_mount STATIC ${host_sources})
target_link_libraries(tetherfs_simulated_mount PUBLIC tetherfs_kernel_model tetherfs_server tetherfs_vfs)
add_executable(tetherfs_simulator ${simulator_sources})
precompile_headers(tetherfs_simulator tests/simulation/membership_faults.h)
target_link_libraries(tetherfs_simulator PRIVATE tetherfs_conflict_workload
                      tetherfs_simulated_mount tetherfs_verify)
if(NOT TETHERFS_SANITIZERS)
  target_link_libraries(tetherfs_simulator PRIVATE PkgConfig::jemalloc)
endif()

# The simulator uses every core by itself. A search for a planted bug usually ends within its first
# seeds, so it gets few cores. So do the few slow seeds with a sanitizer, which start first.
function(add_simulation_test name)
  if(--planted-bug IN_LIST ARGN)
    list(APPEND ARGN --jobs 4)
    set(scheduling PROCESSORS 4)
  elseif(TETHERFS_SANITIZERS)
    list(APPEND ARGN --jobs 8)
    set(scheduling PROCESSORS 8 COST 2000)
  else()
    set(scheduling RUN_SERIAL ON)
  endif()
  add_test(NAME simulation.${name} COMMAND ${ARGN})
  set_tests_properties(simulation.${name} PROPERTIES LABELS simulation TIMEOUT 1800 ${scheduling})
endfunction()

if(TETHERFS_SANITIZERS)
  add_simulation_test(fixed_seeds tetherfs_simulator --seeds 20)
  add_simulation_test(coding tetherfs_simulator --workload coding --seeds 2)
else()
  # The other probes include some that only a long run is certain to hit.
  add_simulation_test(fixed_seeds tetherfs_simulator --seeds 200 --require-coverage
                      --coverage-prefix simulator. lease. chunk.corruption_detected chunk.fetched
                      chunk.disk_failed chunk.disk_evacuated chunk.file_evacuated
                      chunk.unreferenced_chunk_collected metadata.lease_expired
                      metadata.window_compacted metadata.write_of_collected_chunk
                      replication.replica_deleted)
  add_simulation_test(restores tetherfs_simulator --workload restores --seeds 100 --require-coverage
                      --coverage-prefix recovery.sibling recovery.diverged)
  add_simulation_test(coding tetherfs_simulator --workload coding --seeds 40 --require-coverage
                      --coverage-prefix coding.)
  add_simulation_test(writers tetherfs_simulator --workload writers --seeds 100 --require-coverage
                      --coverage-prefix writers. client.writer_ subtree.file_flushed)
  add_simulation_test(evictions tetherfs_simulator --workload evictions --seeds 60 --require-coverage
                      --coverage-prefix eviction.)
  add_simulation_test(lapses tetherfs_simulator --workload lapses --seeds 20 --require-coverage
                      --coverage-prefix lapse. session.lapsed session.request_lapsed)
  add_simulation_test(projects tetherfs_simulator --workload projects --seeds 40 --require-coverage
                      --coverage-prefix projects. trash. orphan.linked)
  add_simulation_test(snapshots tetherfs_simulator --workload snapshots --seeds 40 --require-coverage
                      --coverage-prefix snapshot.)
  add_simulation_test(resizes tetherfs_simulator --workload resizes --seeds 400)
  add_simulation_test(watches tetherfs_simulator --workload watches --seeds 100 --require-coverage
                      --coverage-prefix session.watch session.idle session.flagged_watches
                      session.lock session.report session.heartbeat session.unconfirmed_watches)
  add_simulation_test(pages tetherfs_simulator --workload pages --seeds 200 --require-coverage
                      --coverage-prefix pages.growth pages.lease pages.lowering pages.writ)
  add_simulation_test(missed_probe_fails_the_run ${CMAKE_COMMAND}
                      -DSIMULATOR=$<TARGET_FILE:tetherfs_simulator>
                      -P ${CMAKE_CURRENT_SOURCE_DIR}/expect_missed_probe.cmake)
  add_simulation_test(replay ${CMAKE_COMMAND} -DSIMULATOR=$<TARGET_FILE:tetherfs_simulator>
                      -P ${CMAKE_CURRENT_SOURCE_DIR}/compare_replays.cmake)
endif()

if(TETHERFS_PLANTED_BUGS)
  foreach(bug no-ancestor-validation read-ignores-intent no-stored-reply no-generation-check
              acknowledge-before-sync no-chunk-fence no-lock-fence no-provisional-record
              chunk-acknowledged-before-sync vote-after-data-loss pre-vote-counts-as-vote
              read-lease-never-expires lease-counted-from-reply no-recall no-lease-wait
              relay-releases-before-clients grants-survive-relay-change
              disk-loss-ignored disk-removed-before-empty only-locked-file-fenced unlock-skips-other-files
              lock-expires-without-conflict relay-confirms-alone)
    add_simulation_test(detects_${bug} tetherfs_simulator --workload library --planted-bug ${bug}
                        --seeds 400 --expect-violations 3)
    set_tests_properties(simulation.detects_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug write-before-registration fill-before-registration writer-never-polls
              callback-stores-nothing callback-skips-pages open-skips-barrier write-after-loss
              failed-job-publishes-rerun no-directory-barrier no-local-writer-barrier
              no-remote-writer-barrier no-open-barrier no-truncation-barrier
              earlier-callback-ends-barrier revoked-writer-commits no-abandoned-mark
              loss-report-ignored late-loss-blocks-rerun revoked-fence-passes no-fence-callback)
    add_simulation_test(writers_detect_${bug} tetherfs_simulator --workload writers
                        --planted-bug ${bug} --seeds 400 --expect-violations 3)
    set_tests_properties(simulation.writers_detect_${bug} PROPERTIES LABELS planted)
  endforeach()
  # About one seed in 70 detects the second.
  foreach(bug commit-ignores-eviction eviction-ignores-staging call-takes-new-host-epoch)
    add_simulation_test(evictions_detect_${bug} tetherfs_simulator --workload evictions
                        --planted-bug ${bug} --seeds 800 --expect-violations 1)
    set_tests_properties(simulation.evictions_detect_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug lapse-starts-no-guard outage-counts-as-lapse guard-ignores-fences slow-open-is-refused)
    add_simulation_test(lapses_detect_${bug} tetherfs_simulator --workload lapses
                        --planted-bug ${bug} --seeds 200 --expect-violations 1)
    set_tests_properties(simulation.lapses_detect_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug rename-keeps-project promoted-link-keeps-project owner-change-keeps-charge
              remote-usage-ignored write-ignores-quota trashed-object-is-reachable
              trashed-object-is-freed trash-ignores-owner replaced-file-skips-trash
              acl-mask-ignored acl-change-not-recalled default-acl-ignored
              link-crosses-quota unconfirmed-deadlock linked-file-stays-queued
              collector-ignores-pending-link any-orphan-is-linkable rename-omits-whiteout
              namespace-ignores-gid)
    add_simulation_test(detects_${bug} tetherfs_simulator --workload projects --planted-bug ${bug}
                        --seeds 400 --expect-violations 1)
    set_tests_properties(simulation.detects_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug stripe-committed-before-sync fragment-deleted-above-watermark fragment-never-collected
              fragment-loss-ignored)
    add_simulation_test(detects_${bug} tetherfs_simulator --workload coding --planted-bug ${bug}
                        --seeds 400 --expect-violations 2)
    set_tests_properties(simulation.detects_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug no-late-steps cut-without-hold merge-overwrites-older-cell merge-drops-marker
              orphan-check-reads-only-newest garbage-ignores-snapshots fence-ignores-snapshots
              dropped-cell-always-frees-chunk dropped-cell-never-frees-chunk
              read-guard-ignores-snapshot)
    add_simulation_test(detects_${bug} tetherfs_simulator --workload snapshots --planted-bug ${bug}
                        --seeds 400 --expect-violations 1)
    set_tests_properties(simulation.detects_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug no-ancestry-check no-history-span no-diverged-rebuild no-serial-range
              foreign-rollback-report)
    add_simulation_test(detects_${bug} tetherfs_simulator --workload restores --planted-bug ${bug}
                        --seeds 400 --expect-violations 3)
    set_tests_properties(simulation.detects_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug confirmation-passes-change no-earlier-announcement no-first-change-announcement
              upcall-keeps-watch-idle)
    add_simulation_test(watches_detect_${bug} tetherfs_simulator --workload watches
                        --planted-bug ${bug} --seeds 400 --expect-violations 1)
    set_tests_properties(simulation.watches_detect_${bug} PROPERTIES LABELS planted)
  endforeach()
  # A search ends at its first violation. Some of these need hundreds of seeds.
  foreach(bug no-unobservable-reader-wait opener-is-no-reader referenced-page-stays
              cached-write-keeps-stale-pages lowering-overlaps-cached-write)
    add_simulation_test(resizes_detect_${bug} tetherfs_simulator --workload resizes
                        --planted-bug ${bug} --seeds 4000 --expect-violations 1)
    set_tests_properties(simulation.resizes_detect_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug recall-keeps-page-lease page-growth-skips-replay page-update-keeps-old-pages
              page-read-is-padded local-write-skips-page-inode)
    add_simulation_test(pages_detect_${bug} tetherfs_simulator --workload pages
                        --planted-bug ${bug} --seeds 1000 --expect-violations 1)
    set_tests_properties(simulation.pages_detect_${bug} PROPERTIES LABELS planted)
  endforeach()
  foreach(bug no-reply-discard no-padding-drain no-reader-wait no-detach-before-shrink
              lock-keeps-pages-of-other-files confirmation-passes-callback
              no-reply-barrier open-keeps-old-size open-keeps-old-pages short-read-is-padded
              direct-write-skips-resize locked-reply-skips-resize kernel-truncation-is-applied
              ambiguous-write-overwrites create-reuses-inode barrier-skips-pages no-page-baselines
              no-local-writer-barrier no-remote-writer-barrier no-open-barrier no-truncation-barrier
              no-directory-barrier earlier-callback-ends-barrier revoked-writer-commits
              no-abandoned-mark loss-report-ignored no-stored-reply slow-open-is-refused)
    add_simulation_test(mounts_detect_${bug} tetherfs_simulator --workload mounts
                        --planted-bug ${bug} --seeds 1000 --expect-violations 1)
    set_tests_properties(simulation.mounts_detect_${bug} PROPERTIES LABELS planted)
  endforeach()
endif()

# Each directory mirrors a layer of src/ and builds as <layer>_test.
file(GLOB layers CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
list(REMOVE_ITEM layers CMakeLists.txt slow_tests.cmake)

# The fixture that most tests of a layer include.
set(chunk_precompiled_header tests/unit/chunk/chunk_fixture.h)
set(client_precompiled_header tests/unit/client/client_fixture.h)
set(control_precompiled_header tests/unit/control/model_cluster.h)
set(metadata_precompiled_header tests/unit/metadata/partition_fixture.h)
set(replication_precompiled_header tests/unit/replication/test_cluster.h)
set(rpc_precompiled_header tests/unit/rpc/simulated_rpc.h)
set(server_precompiled_header tests/unit/server/client/remote_client.h)

foreach(layer ${layers})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  add_executable(${layer}_test ${sources})
  reduce_test_compile_time(${layer}_test ${${layer}_precompiled_header})
  target_link_libraries(${layer}_test PRIVATE tetherfs_${layer} GTest::gmock GTest::gtest_main)
  if(TARGET tetherfs_simulated_runtime)
    target_link_libraries(${layer}_test PRIVATE tetherfs_simulated_runtime)
  endif()
  add_dependencies(unit_tests ${layer}_test)
  # The timeout only ends a hang. Under a sanitizer on a busy host, some tests take over 300 s.
  gtest_discover_tests(${layer}_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit TIMEOUT 1200)
endforeach()
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/slow_tests.cmake)

# Chunk groups are tested in whole simulated servers, because collection involves partitions.
target_link_libraries(chunk_test PRIVATE tetherfs_server)
# Projects are tested with the aggregator of the control group, and with fsck.
target_link_libraries(metadata_test PRIVATE tetherfs_control tetherfs_verify)
# Membership changes are tested with the client library, which must follow them.
target_link_libraries(server_test PRIVATE tetherfs_client tetherfs_verify)
target_sources(server_test PRIVATE ../simulation/snapshots/diff_check.cpp)
# The mount's rules are tested on the simulator's model of the kernel, with whole servers.
target_sources(vfs_test PRIVATE server/simulated_cluster.cpp)
target_link_libraries(vfs_test PRIVATE tetherfs_simulated_mount)

# Presets without planted bugs define this target so that clang-tidy finds its compile commands.
add_executable(writer_detection_test EXCLUDE_FROM_ALL metadata/planted/main.cpp
               metadata/partition_fixture.cpp metadata/writer_barrier_test.cpp
               metadata/writer_mark_test.cpp metadata/subtree_barrier_test.cpp
               metadata/snapshots/cut_test.cpp
               server/simulated_cluster.cpp server/client/page_writer_test.cpp
               server/client/unstored_writes_test.cpp server/relay/relay_access_test.cpp
               server/client/trash_test.cpp metadata/lease_fixture.cpp vfs/cached_read_race_test.cpp
               vfs/size_lease_race_test.cpp vfs/append_beyond_end_test.cpp)
reduce_test_compile_time(writer_detection_test)
target_link_libraries(writer_detection_test PRIVATE tetherfs_server tetherfs_verify
                      tetherfs_simulated_mount GTest::gmock)

# `test` must fail with `bug`. A third argument is a pattern that the failure's message must match.
function(add_writer_detection_test bug test)
  set(failure_pattern "_test.cpp:[0-9]+: Failure")
  if(ARGC GREATER 2)
    set(failure_pattern "${ARGV2}")
  endif()
  add_test(NAME writers.detects_${bug}
           COMMAND writer_detection_test --planted-bug ${bug} --gtest_filter=*.${test})
  set_tests_properties(writers.detects_${bug} PROPERTIES LABELS planted TIMEOUT 60
                       PASS_REGULAR_EXPRESSION "${failure_pattern}")
endfunction()

if(TETHERFS_PLANTED_BUGS)
  add_writer_detection_test(relay-hit-after-lapse RelayWithoutALeaseHasNoHit)
  add_writer_detection_test(relay-joins-sent-query CallerGetsNoReplyToAQueryThatWasSentBeforeItArrived)
  add_writer_detection_test(relay-ignores-credentials ReplyServesOnlyTheSameCredentials)
  add_writer_detection_test(revalidation-ignores-value RevalidationRecallsAnItemThatHasChangedInTheNewTerm)
  add_writer_detection_test(sublease-exceeds-lease SubleaseEndsWithTheLeaseOfItsRelay)
  add_writer_detection_test(trash-hold-ignored HoldSuspendsExpiryAlsoAcrossAFailover)
  add_writer_detection_test(hold-admits-proposals HoldDelaysMutationsButNoReadsUntilTheCut/*)
  add_writer_detection_test(decision-ignores-prepares
                            RenameWhosePrepareFollowsTheCutIsNotInTheSnapshot/*)
  add_writer_detection_test(recovery-ignores-intent-epochs
                            RecoveredRenameWhosePrepareFollowsTheCutIsNotInTheSnapshot/*)
  add_writer_detection_test(completion-ignores-intents
                            AcknowledgedRenameIsCompletedInTheSnapshotByALateStep/*)
  add_writer_detection_test(no-local-writer-barrier ReleaseEndsTheWait)
  add_writer_detection_test(no-remote-writer-barrier BarrierOfAnotherPartitionHoldsNoIntent)
  add_writer_detection_test(no-open-barrier OpenCallsBackOnlyIfAnotherSessionIsRegistered)
  add_writer_detection_test(no-truncation-barrier TruncationWaitsForBuffersAndNotForARoundWithPages)
  add_writer_detection_test(earlier-callback-ends-barrier CallbackFromBeforeABarrierDoesNotEndIt)
  add_writer_detection_test(revoked-writer-commits SilentWriterIsRevokedOnlyOnConflict)
  add_writer_detection_test(no-abandoned-mark OnlyTheSilentOneOfTwoWritersIsRevoked)
  add_writer_detection_test(loss-report-ignored LossThatIsReportedDuringTheBarrierFailsIt)
  add_writer_detection_test(late-loss-blocks-rerun LateLossReportDoesNotBlockARerun)
  add_writer_detection_test(truncation-supersedes-later-loss
                            LostStoreThatFollowsATruncationBlocksPublication)
  add_writer_detection_test(no-directory-barrier RenameWaitsForAWriterBelowTheDirectory)
  add_writer_detection_test(subtree-ignores-intents FileWhoseMoveIsNotYetResolvedIsFound)
  add_writer_detection_test(subtree-is-not-confirmed FileThatMovesBetweenTwoReadsOfTheWalkIsFound)
  add_writer_detection_test(loss-reported-late LossIsReportedBeforeTheFlushReturns)
  add_writer_detection_test(lowering-without-size-lease PreemptedLoweringHidesNoReturnedAppend)
  add_writer_detection_test(truncation-without-size-lease LocalTruncationHidesNoReturnedAppend)
  add_writer_detection_test(read-ignores-announced-write
                            ReaderThatSleepsOnTheLockedPageOfAnExtensionGetsNoPadding)
  add_writer_detection_test(append-beyond-end-skips-readers
                            PreemptedReaderGetsNoPaddingAfterARemoteTruncation
                            "data[.]find[(].*std::string::npos.*in round [0-9]+")
  add_writer_detection_test(release-with-cached-pages
                            RegistrationLastsFromTheFirstFillToTheLastDescriptor)
endif()

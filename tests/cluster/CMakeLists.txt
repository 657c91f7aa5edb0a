# Starts, signals and partitions real processes. The black-box test uses it too.
set(support_sources support/build_paths.cpp support/cluster_access.cpp support/cluster_proxy.cpp mount/support/mount_fixture.cpp
                    support/process.cpp support/test_cluster.cpp)
add_library(tetherfs_cluster_support STATIC ${support_sources})
target_link_libraries(tetherfs_cluster_support PUBLIC tetherfs_client GTest::gtest)
set_property(SOURCE support/build_paths.cpp PROPERTY COMPILE_DEFINITIONS
             TETHERFS_BINARY="$<TARGET_FILE:tetherfs>"
             EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples"
             FIXTURES_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures"
             PRELOAD_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")

# Tests on real processes. Each test has its own directory and ports, so they can run in parallel.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(FILTER sources EXCLUDE REGEX "^(planted|preload)/")
list(REMOVE_ITEM sources ${support_sources})
add_executable(cluster_test ${sources} ${PROJECT_SOURCE_DIR}/src/cli/loopback_ports.cpp)
reduce_test_compile_time(cluster_test tests/cluster/support/cluster_access.h <protocol/rpc.pb.h>)
set_property(SOURCE cli/metrics_test.cpp PROPERTY COMPILE_DEFINITIONS
             MONITORING_DIRECTORY="${PROJECT_SOURCE_DIR}/packaging/monitoring")
target_link_libraries(cluster_test PRIVATE tetherfs_bench tetherfs_server tetherfs_cluster_support
                      tetherfs_conflict_workload GTest::gmock GTest::gtest_main)
add_dependencies(cluster_test tetherfs)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                     PROPERTIES LABELS cluster TIMEOUT 300 PROCESSORS 2)

# The main mount tests run again with daemons that get the thread id 0 for every caller, except those
# for what the daemon does with a caller's /proc directory.
set(tests_of_identified_callers
    MountInodeSizeTest.AppendFlagKeepsARemoteAppend
    MountInodeSizeTest.DelayedCallerOfUtimensatDoesNotRestoreAnOldSize
    MountInodeSizeTest.NoAppendFlagOverwrites
    MountInodeSizeTest.SeekInACoveredMountSeesARemoteTruncation
    MountMappedStoreTest.ReadIntoAMappingSurvivesOpensOfTheMappedFile
    MountPageCacheTest.PagesSurviveChangesOfMetadataButNotOfData
    Sizes/MountFileTest.WritesContinueAfterARestartOfAllServers/*)
file(STRINGS main_mount_tests.txt main_mount_tests REGEX "^[^#]")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS main_mount_tests.txt)
list(JOIN main_mount_tests ":" included_tests)
list(JOIN tests_of_identified_callers ":" excluded_tests)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                     TEST_PREFIX other_pid_namespace. TEST_FILTER ${included_tests}-${excluded_tests}
                     PROPERTIES LABELS cluster TIMEOUT 300 PROCESSORS 2
                     ENVIRONMENT TETHERFS_TEST_PID_NAMESPACE=own)

# The races of rmdir and rename run again with a kernel that caches each directory at once.
set(tests_of_cached_directories MountEntryCacheTest.* MountRenameTypeTest.* MountContainerTest.*
    MountLastParentTest.* MountAclCacheTest.* MountRaceTest.* PidNamespaces/MountOperandRaceTest.*/0)
list(JOIN tests_of_cached_directories ":" included_tests)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                     TEST_PREFIX directory_cache. TEST_FILTER ${included_tests}
                     PROPERTIES LABELS cluster TIMEOUT 300 PROCESSORS 2
                     ENVIRONMENT TETHERFS_TEST_CACHE_DIRECTORIES=1)

# The tests in which a reader opens a file first run again with --page-cache for files of any size.
file(STRINGS page_cache_tests.txt page_cache_tests REGEX "^[^#]")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page_cache_tests.txt)
list(JOIN page_cache_tests ":" included_tests)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                     TEST_PREFIX page_cache. TEST_FILTER ${included_tests}
                     PROPERTIES LABELS cluster TIMEOUT 300 PROCESSORS 2
                     ENVIRONMENT TETHERFS_TEST_PAGE_CACHE=on)

file(GLOB preload_sources CONFIGURE_DEPENDS preload/*.cpp)
foreach(source ${preload_sources})
  cmake_path(GET source STEM name)
  add_library(${name} MODULE ${source})
  add_dependencies(cluster_test ${name})
endforeach()

add_executable(bench_detection_test EXCLUDE_FROM_ALL planted/bench_detection_test.cpp
               bench/bench_process.cpp support/build_paths.cpp support/process.cpp
               support/test_cluster.cpp)
target_link_libraries(bench_detection_test PRIVATE tetherfs_base GTest::gmock GTest::gtest_main)
add_dependencies(bench_detection_test tetherfs)

if(TETHERFS_PLANTED_BUGS)
  gtest_discover_tests(bench_detection_test DISCOVERY_MODE PRE_TEST
                       PROPERTIES LABELS planted TIMEOUT 300 PROCESSORS 2)
endif()

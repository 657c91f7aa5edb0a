# Tests on real processes. Each test has its own directory and ports, so they can run in parallel.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(cluster_test ${sources})
target_link_libraries(cluster_test PRIVATE tetherfs_bench tetherfs_conflict_workload GTest::gmock
                      GTest::gtest_main)
target_compile_definitions(cluster_test PRIVATE TETHERFS_BINARY="$<TARGET_FILE:tetherfs>")
add_dependencies(cluster_test tetherfs)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                     PROPERTIES LABELS cluster TIMEOUT 300 PROCESSORS 2)

add_library(failing_sync MODULE preload/failing_sync.cpp)
target_compile_definitions(cluster_test PRIVATE FAILING_SYNC_LIBRARY="$<TARGET_FILE:failing_sync>")
add_dependencies(cluster_test failing_sync)

add_library(skewed_clock MODULE preload/skewed_clock.cpp)
target_compile_definitions(cluster_test PRIVATE SKEWED_CLOCK_LIBRARY="$<TARGET_FILE:skewed_clock>")
add_dependencies(cluster_test skewed_clock)

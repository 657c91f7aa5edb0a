file(GLOB runtime_sources CONFIGURE_DEPENDS runtime/*.cpp)
add_library(tetherfs_simulated_runtime STATIC ${runtime_sources})
target_link_libraries(tetherfs_simulated_runtime PUBLIC tetherfs_runtime tetherfs_storage)

file(GLOB runtime_test_sources CONFIGURE_DEPENDS runtime_tests/*.cpp)
add_executable(simulated_runtime_test ${runtime_test_sources})
target_link_libraries(simulated_runtime_test PRIVATE tetherfs_simulated_runtime GTest::gmock
                      GTest::gtest_main)
gtest_discover_tests(simulated_runtime_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit)

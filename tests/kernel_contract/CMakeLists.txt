file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(kernel_contract_test ${sources})
target_link_libraries(kernel_contract_test PRIVATE tetherfs_cluster_support GTest::gmock
                      GTest::gtest_main)
gtest_discover_tests(kernel_contract_test DISCOVERY_MODE PRE_TEST
                     PROPERTIES LABELS cluster TIMEOUT 300)

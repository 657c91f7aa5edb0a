add_test(NAME package_test COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_test.sh ${PROJECT_BINARY_DIR})
set_tests_properties(package_test PROPERTIES LABELS package TIMEOUT 300 PROCESSORS 2)

add_test(NAME alerts_test COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(alerts_test PROPERTIES LABELS package)

# Gives clang-tidy the compile command. package_test.sh builds the real consumer.
add_library(package_consumer OBJECT EXCLUDE_FROM_ALL consumer/consumer.cpp)
target_link_libraries(package_consumer PRIVATE tetherfs_client)

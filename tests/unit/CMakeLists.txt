# Each directory mirrors a layer of src/ and builds as <layer>_test.
file(GLOB layers CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
list(REMOVE_ITEM layers CMakeLists.txt)

foreach(layer ${layers})
  file(GLOB sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  add_executable(${layer}_test ${sources})
  target_link_libraries(${layer}_test PRIVATE tetherfs_${layer} GTest::gmock GTest::gtest_main)
  if(TARGET tetherfs_simulated_runtime)
    target_link_libraries(${layer}_test PRIVATE tetherfs_simulated_runtime)
  endif()
  add_dependencies(unit_tests ${layer}_test)
  gtest_discover_tests(${layer}_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit TIMEOUT 300)
endforeach()

# Chunk groups are tested in whole simulated servers, because collection involves partitions.
target_link_libraries(chunk_test PRIVATE tetherfs_server)
# Membership changes are tested with the client library, which must follow them.
target_link_libraries(server_test PRIVATE tetherfs_client)

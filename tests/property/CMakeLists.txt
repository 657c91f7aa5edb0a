find_package(rapidcheck REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(property_test ${sources})
target_link_libraries(property_test PRIVATE tetherfs_cluster_support tetherfs_verify rapidcheck
                      GTest::gtest_main)
add_dependencies(property_test tetherfs)

# Shrinking would only make a detection slower.
foreach(interface Mount Library)
  string(TOLOWER ${interface} name)
  add_test(NAME property.${name} COMMAND property_test --gtest_filter=*.${interface}*)
  set_tests_properties(property.${name} PROPERTIES TIMEOUT 300 SKIP_REGULAR_EXPRESSION SKIPPED)
  if(TETHERFS_PLANTED_BUGS)
    set_tests_properties(property.${name} PROPERTIES LABELS planted
        PASS_REGULAR_EXPRESSION "the results of .* differ"
        ENVIRONMENT "RC_PARAMS=seed=1 noshrink=1;TETHERFS_PLANTED_BUG=only-first-extent-stored")
  else()
    set_tests_properties(property.${name} PROPERTIES LABELS cluster
        ENVIRONMENT "RC_PARAMS=seed=1 max_success=40")
  endif()
endforeach()

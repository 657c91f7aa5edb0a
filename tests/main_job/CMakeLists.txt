add_test(NAME main_job_test COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/main_job_test.sh ${PROJECT_BINARY_DIR})
set_tests_properties(main_job_test PROPERTIES LABELS cluster TIMEOUT 600 PROCESSORS 2
                     SKIP_RETURN_CODE 77)

add_test(NAME python_test COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_tests.sh ${PROJECT_BINARY_DIR}
                                  /usr/bin/python3)
set_tests_properties(python_test PROPERTIES LABELS package TIMEOUT 600 PROCESSORS 2)

# One seed passes, but cannot hit every probe.
execute_process(COMMAND ${SIMULATOR} --seed 1 --require-coverage
                OUTPUT_VARIABLE output RESULT_VARIABLE exit_status)
if(NOT exit_status EQUAL 1 OR NOT output MATCHES "passed: 1 seeds\nprobe never hit: ")
  message(FATAL_ERROR "expected exit status 1 for a missed probe, got ${exit_status}:\n${output}")
endif()

# Runs the same seeds in two processes, whose addresses and hash table orders differ, and requires
# equal output. The output includes the trace hash.
foreach(job_count 1 2)
  execute_process(COMMAND ${SIMULATOR} --seeds 6 --jobs ${job_count}
                  OUTPUT_VARIABLE output_${job_count} COMMAND_ERROR_IS_FATAL ANY)
endforeach()
if(NOT output_1 MATCHES "trace hash: " OR NOT output_1 STREQUAL output_2)
  message(FATAL_ERROR "The runs differ.\nFirst:\n${output_1}\nSecond:\n${output_2}")
endif()

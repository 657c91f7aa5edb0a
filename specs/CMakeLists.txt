# Adds a search of `model`.pml. `expected` is as in check_model.sh. With LARGE, only
# `ctest -C large` runs it.
function(add_model_test model name expected)
  cmake_parse_arguments(PARSE_ARGV 3 test LARGE "" "")
  list(TRANSFORM test_UNPARSED_ARGUMENTS PREPEND -D OUTPUT_VARIABLE definitions)
  if(test_LARGE)
    set(configurations CONFIGURATIONS large)
  endif()
  add_test(NAME model.${model}.${name} ${configurations}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh
                   ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml ${expected} ${definitions})
  set_tests_properties(model.${model}.${name} PROPERTIES LABELS model TIMEOUT 3600)
endfunction()

add_model_test(transaction two_participants correct)
add_model_test(transaction three_faults correct PARTICIPANT_COUNT=1 MAX_FAULTS=3)
add_model_test(transaction termination terminating PARTICIPANT_COUNT=1)
add_model_test(rename ring correct MAX_FAULTS=0)
add_model_test(rename moving_chain correct SCENARIO=MOVING_CHAIN MAX_FAULTS=0)
add_model_test(rename any_two_moves correct SCENARIO=ANY_MOVES RENAME_COUNT=2 MAX_FAULTS=0)
set(two_directories SCENARIO=ANY_MOVES RENAME_COUNT=2 DIRECTORY_COUNT=2)
add_model_test(rename two_directories correct ${two_directories})
set(leader_change CALL_COUNT=1 MAX_REQUESTS=2)
set(message_order NO_EXPIRY TERM_COUNT=1 MAX_WRITES=2 MAX_REQUESTS=4)
add_model_test(lease leader_change correct ${leader_change})
add_model_test(lease message_order correct ${message_order})
add_model_test(lease expiry correct CALL_COUNT=1 TERM_COUNT=1 MAX_WRITES=2)
add_model_test(lease transfer correct NO_EXPIRY)

add_model_test(transaction large_two_participants correct LARGE MAX_FAULTS=3)
add_model_test(transaction large_four_faults correct LARGE PARTICIPANT_COUNT=1 MAX_FAULTS=4)
add_model_test(rename large_ring_faults correct LARGE)
add_model_test(rename large_moving_chain correct LARGE SCENARIO=MOVING_CHAIN)
add_model_test(rename large_any_two_moves correct LARGE SCENARIO=ANY_MOVES RENAME_COUNT=2)
add_model_test(rename large_any_three_moves correct LARGE SCENARIO=ANY_MOVES DIRECTORY_COUNT=2
               MAX_FAULTS=0)

# Each weakened variant omits one rule of the protocol, and must violate `property`.
function(add_weakened_test model variant property)
  string(TOLOWER ${variant} name)
  add_model_test(${model} ${name} ${property} ${variant} ${ARGN})
endfunction()

add_weakened_test(transaction READ_IGNORES_INTENTS atomicity)
add_weakened_test(transaction READ_WITHOUT_BARRIER atomicity)
add_weakened_test(transaction DEPOSED_LEADER_COMMITS atomicity)
add_weakened_test(transaction COMMIT_IN_LATER_TERM atomicity)
add_weakened_test(transaction INQUIRY_WITHOUT_BARRIER atomicity)
add_weakened_test(transaction ABORT_AFTER_INTERRUPTION atomicity)
add_weakened_test(transaction FORGET_BEFORE_DELIVERY atomicity)
add_weakened_test(transaction COMMIT_NAMES_NO_INDEX exactly_once)
add_weakened_test(transaction NO_STORED_REPLY exactly_once)
add_weakened_test(transaction NO_INQUIRY completion)
add_weakened_test(rename VALIDATE_BEFORE_MARK no_cycle MAX_FAULTS=0)
add_weakened_test(rename VALIDATION_IGNORES_INTENTS no_cycle MAX_FAULTS=0)
add_weakened_test(rename REFUSAL_WITHOUT_CONFIRMATION no_false_refusal SCENARIO=MOVING_CHAIN
                  MAX_FAULTS=0)
add_weakened_test(rename PROOF_WITHOUT_CONFIRMATION no_false_refusal SCENARIO=MOVING_CHAIN)
add_weakened_test(rename NO_WAIT_DIE no_deadlock MAX_FAULTS=0)
add_weakened_test(rename REPEATED_PREPARE_WAITS no_deadlock ${two_directories})
foreach(variant NO_RECALL GRANT_DURING_WRITE GRANT_IGNORES_INTENT RENEWAL_PASSES_RECALL
                LEASE_COUNTED_FROM_REPLY NO_DRIFT_MARGIN LEASE_WITHOUT_PROOF NO_NEW_LEADER_WAIT
                GRANTS_SURVIVE_SESSION GRANT_AFTER_TRANSFER TRANSFER_BEFORE_ACKNOWLEDGEMENT)
  add_weakened_test(lease ${variant} no_stale_hit ${leader_change})
endforeach()
add_weakened_test(lease OVERTAKEN_GRANT_INSTALLED no_stale_hit ${message_order})
add_weakened_test(lease RELEASE_IGNORES_SEQUENCE no_stale_hit ${message_order})

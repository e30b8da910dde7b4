find_program(CANOPY_PYTHON python3 HINTS /usr/bin)
add_test(NAME audit.fails_on_doctored_records
         COMMAND ${CANOPY_PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/doctored_test.py $<TARGET_FILE:canopy>)

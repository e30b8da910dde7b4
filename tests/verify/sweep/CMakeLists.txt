canopy_test(sweep canopy_sweep canopy_capture)

find_program(CANOPY_PYTHON python3 HINTS /usr/bin)
add_test(NAME sweep.edge_scenarios
         COMMAND ${CANOPY_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/edge_scenarios_test.py $<TARGET_FILE:canopy>)
set_tests_properties(sweep.edge_scenarios PROPERTIES COST 5)

find_program(CANOPY_PYTHON python3 HINTS /usr/bin)
add_test(NAME docs.every_link_leads_somewhere COMMAND ${CANOPY_PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/links_test.py)

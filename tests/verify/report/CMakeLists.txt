canopy_test(report canopy_report)

# Debian's own Python, which is the one that sees Debian's selenium.
find_program(CANOPY_PYTHON python3 HINTS /usr/bin)
add_test(NAME report.in_a_browser COMMAND ${CANOPY_PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/browser_test.py $<TARGET_FILE:canopy>)

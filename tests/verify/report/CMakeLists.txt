canopy_test(report canopy_report)

# Debian's own Python, which is the one that sees Debian's selenium.
find_program(CANOPY_PYTHON python3 HINTS /usr/bin)
foreach(name run_test verdict_test)
  add_test(NAME report.in_a_browser.${name}
           COMMAND ${CANOPY_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py $<TARGET_FILE:canopy>)
endforeach()

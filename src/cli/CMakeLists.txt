file(GLOB sources CONFIGURE_DEPENDS *.cpp)
set(commit_file ${CMAKE_CURRENT_BINARY_DIR}/commit.cpp)
add_custom_target(canopy_commit BYPRODUCTS ${commit_file}
                  COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR} -DOUTPUT=${commit_file}
                          -P ${CMAKE_CURRENT_SOURCE_DIR}/commit.cmake)
add_executable(canopy ${sources} ${commit_file})
target_compile_definitions(canopy PRIVATE CANOPY_VERSION="${PROJECT_VERSION}")
target_link_libraries(canopy PRIVATE CLI11::CLI11 canopy_base)

# What the commands need, one line for each.
target_link_libraries(canopy PRIVATE canopy_check canopy_sweep)
target_link_libraries(canopy PRIVATE canopy_capture)
target_link_libraries(canopy PRIVATE canopy_simulation canopy_realtime)
target_link_libraries(canopy PRIVATE canopy_daemon nlohmann_json::nlohmann_json)
target_link_libraries(canopy PRIVATE canopy_report)
target_link_libraries(canopy PRIVATE canopy_snapshot)
